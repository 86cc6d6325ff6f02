# A replay made a record late that the fix adds

- **Found by** the independent check of everyday pipelines, a model, with `replay-makes-added-record-late.sh`.
- **How it showed.** The fix let a refund through a filter. `replay --code` of the chain sent it to `lateTo`, and said that the wrong total did not change.
- **Cause.** The record before it on its channel carried the watermark of its whole batch, and the added record waited for both.
- **Fix.** `Splice` parts records from their watermarks whenever any is added. Two relatives went with it: an added record waited behind an earlier added one of a later time,
  and a record from a timer that only the fix has waited behind those sent before the slice got round to that timer.
- **Tests.** `SpliceTest.anAddedRecordComesBeforeTheWatermarkOfTheBatchThatItWasIn` and `noAddedRecordIsHeldUpOnItsChannelUntilItIsLate`. The first passed without the fix until it had an added record in every partition.
- **Cost.** Not measured. It needs no new rule, since a kept bundle already has its watermarks in steps of their own.
