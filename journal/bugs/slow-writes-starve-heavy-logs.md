# Slow writes starve heavy logs

**Fixed.** The test is `UploadScheduleTest.heavyLogsKeepUpWithSlowWritesIfReadsAreQuick`.

**Found** in the checks of 0.7.0, which listed it as a known issue. [The budget for logs](../upload-budget.md) caused it.

**How it showed.** With writes of 300 ms, reads of 20 ms and epochs of 2 s, ten captures were pending after 25 s. Release 0.6.0 kept up.

**Cause.** A log counted as being in the link until the store answered its write.

**Fix.** [A read behind it](../receipts-for-logs.md) shows sooner that it has crossed. No capture is then pending.

**Cost.** At most one read for each object or part of a log, while the window is full.
