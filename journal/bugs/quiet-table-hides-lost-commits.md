# A quiet output did not notice that its table had lost commits

The independent check of what the documents admit found this, a model.

**How it showed.** A database was put back from a copy, and 26 more epochs counted as published.

**Cause.** Only an epoch with records reached the sink.

**Fix.** `QuietCheck` asks a `BatchSink` for its last epoch at a leader's first empty epoch, then every 10 s or each of the sink's intervals, and at the last epoch before a stop. A table that does not answer holds no empty epoch back, unless it is already known to lack one.

**Test.** `WaitingOutputTest.aTableThatGetsNoRecordsMayBeAwayButMayNotLoseAny`. It fails without the fix.

**Cost.** An idle output makes one query in each such period. A folder is still asked only when it next gets records.
