# A low fetch quota stopped a Kafka output

Script: `brokers/fetch-quota-stops-the-output.sh`. The independent check of the brokers, a model, found it.

**How it showed.** With a fetch quota of 20 KB a second and the default settings, a job published nothing more, for good.

**Cause.** A lane reads on to its commit, past other lanes' batches, and a successor reads all of its predecessor's. A broker never sends a batch that is larger than the quota allows in its window of about ten seconds.

**Fix.** A lane's batches start at 16 KiB. After a transaction that wrote 64 KiB to a partition, it tries to fetch twice `batch.size` of that, and its batches may then be half as large as what came (`BatchLimit`).
Each trial doubles what must be written before the next, and one that is throttled multiplies it by 16.

**Tests.** `KafkaIT.batchesStaySmallEnoughToReadBackUnderAFetchQuota` failed on the old code with "timed out after 300 seconds". Its first form, with a quota of 5,500 bytes a second, passed there in 175 s: a batch of 64 KiB
just got through. It now has 4,000. `BatchLimitTest` was written with the fix.

| Design | Why it was not built |
|---|---|
| Ask for the following offsets | Each offset inside the batch gives the same empty answer and seconds of throttling, and a batch has hundreds. |
| Believe the coordinator, or the partition's state of the producer | Neither tells a commit from an abort that came first, which is what the reading is for. |
| Ask, as a consumer of committed records, whether the lane's own batch was aborted | Another writer's open transaction would hold the answer up, and a takeover must read in any case. |
| Make the trial inside the first transaction | Its throttling could outlast the transaction. |

**What is left** has the case `faults/known/brokers/other-writers-batch-outgrows-the-quota.sh`. The output still waits at a batch that the quota can never pass, if that is another writer's, a single record, or one that was written before the quota was lowered. No consumer with that quota could pass it either.
Nothing is lost or doubled meanwhile, and the output goes on once the quota is raised.

In the third landing we looked at stepping over such a batch, and wrote no code. An empty, throttled answer is also what a commit or an abort gets while the client is in debt, so the lane could step over an abort and take a later commit for its own.

**Cost.** Each new producer sends its first large transaction, of 6 s at most by default, in batches of 16 KiB, and reads up to 512 KiB of it back. Not measured.

**After 0.4.0,** [stored intents](../kafka-intents.md) mended what was left, and tests replaced the cases.
