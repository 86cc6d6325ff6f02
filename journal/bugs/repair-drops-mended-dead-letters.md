# A repair that mended dead letters dropped most of them as late

- **Found by** the tester of the operator's tools in landing 5, a model, with `repair-drops-mended-dead-letters.sh`.
- **How it showed.** One producer's lines were all dead letters, and were behind the others in time. A real run of the fix counted 122 of them, and the repair 39.
- **Cause.** Since this round, dead letters keep no partition awake. The repair played production's idleness, though the fix got timed records from those lines. Release 0.3.0 did not have it.
- **Fix.** `Wakefulness` keeps a partition awake for the input's `idle` after lines that only the fix can read, and then lets it fall idle by the recorded clocks. The task tells its consumers so with the course `AWAKE`, and they hold their watermark for it and pass that on.
- **Test.** `OtherInputTest.mendedDeadLettersKeepTheirPartitionAwake`, and `RecordedMergeTest` for the moment at which it falls idle.
- **Cost.** If the task logs nothing more in that epoch, such a partition falls idle as the next begins. A mended compressed file, which a real run calls idle at its end, also waits for `idle`. Both can only make fewer records late.
