# An empty commit hid a crash loop

**Found by** the independent check of what the project admitted, a model. It noticed that `LifecycleIT`, `KafkaIT` and `OldPipelineTest` had been changed to tolerate this.

**How it showed.** With short epochs, each attempt committed an epoch before it reached the bad record. `dead-letter` was refused six times in ten, `status` called the crash over, and restarts never backed off.

**Cause.** A crash counted as over once an epoch of its number had committed, whatever that epoch held.

**Fix.** A crash records where its event lies: a partition and a line, or else how many of its task's events come first. It is over once a commit has passed that place. The count is only an estimate, since another attempt may merge its inputs in another order. An attempt that lasts a minute is past it too, since the record may have left the input. The three tests are as they were before.

**Test.** `FailoverTest.aCrashIsNotOverWhileCommitsFallShortOfItsRecord`.

**Cost.** A crash has one more stored field, so the fix waits for feature level 6.
