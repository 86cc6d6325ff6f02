# A trial put changes of idleness in the wrong order

**Found by** `QuietSpellTest`, which failed in 2 of 5 runs. There is no script.

**How it showed.** With an added operator, a trial made records late that were on time in a real run.

**Cause.** A cause with no events logged no clock. So one partition's idleness was dated at the start of its epoch, and could sort before another's waking, which had really come seconds earlier.

**Fix.** Every cause of a source logs the clock. The logs of 0.3.0 and earlier lack those clocks, and so do a keyed task's empty batches, so a trial can still misplace them.

**Test.** `QuietSpellTest`, unchanged.

**Cost.** About 6 bytes for each such cause. Not measured.
