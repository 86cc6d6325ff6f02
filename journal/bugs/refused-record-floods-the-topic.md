# One refused record filled its topic with aborted copies

Script: `brokers/refused-record-floods-the-topic.sh`. The independent check of Kafka's brokers, a model, found it.

**How it showed.** Each try sent an epoch's 20 MB again and was aborted at its last record. The copies pushed committed records out of a topic that had `retention.bytes`.

**Cause.** A lane committed only every 6 s, and the leader tried again every second.

**Fix.** A lane that resumes an epoch starts with a transaction of one batch, and never has more batches open than it has committed in that try. So it gets up to the refused batch in a few tries, and then writes no more records.
Each try still leaves a few ends of transactions in the topic, so the leader's pause grows to a sixtieth of the time for which it has been failing, up to 30 s.

**Designs set aside.** Checking each record against `max.message.bytes` covers one kind of refusal, and needs leave to read the setting. Committing each round still aborts the other partitions' batches of the round that fails, on every try.

**Test.** `TornIT.aRecordThatIsRefusedAgainAndAgainLeavesFewAbortedCopiesOfTheOthers`.

**Cost.** A few more commits after a failover. After an outage of half an hour, output may resume up to 30 s late. Not measured.
