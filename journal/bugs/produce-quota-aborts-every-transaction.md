# A produce quota timed every transaction out

Script: `brokers/produce-quota-aborts-every-transaction.sh`. The independent check of Kafka's brokers, a model, found it.

**Cause.** A broker took a round of 2 MiB, and then kept the lane waiting for longer than its transaction may last.

**Fix.** A lane's rounds start at 16 KiB, double while none is throttled, and halve when one is.

**Test.** `KafkaIT.aProduceQuotaOnlySlowsTheOutput`.

**Cost.** Seven small rounds as a lane opens. Not measured.
