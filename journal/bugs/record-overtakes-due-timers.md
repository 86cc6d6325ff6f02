# A record overtook other keys' due timers

**Found by** the independent check of operators, a model.

**How it showed.** At parallelism 1, with 300,000 timers due before a record, the next `process` got that record after about 1,000 of their results.

**Cause.** After 100 ms of timers, records went ahead of other keys' timers, so that a barrier behind them could pass.

**Fix.** They don't if the operator has one task, feeds a `process`, and its input had at most one partition at submission.

**Test.** `BeforeARecordTest.aRecordWaitsForOtherKeysTimersIfTheNextProcessWouldSeeTheOrder` fails on 0.3.0.

**What failed.** The first version left out the number of partitions. `TimerStormTest` then failed: on three partitions, which promise no order, an epoch waited for 100,000 slow timers.

**What remains.** A followed input that had several partitions at submission, and has only one left, can still show the bug. The task can't tell that from its channel.

**Cost.** In such a pipeline an epoch waits for all the timers that are due before a record.
