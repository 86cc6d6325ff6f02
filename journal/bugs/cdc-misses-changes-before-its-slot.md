# An input with no snapshot missed the changes that came just after its command

**Found by** the model that wrote [the earlier fix](cdc-from-latest-starts-late.md).

**How it showed.** It was found by reading. The gap lasts until the tasks start, which for an upgrade of a stopped pipeline is until `resume`. An input that 0.5.0 had planned, and that had never committed, also took any slot of its name.

**Cause.** Only a task made the slot. Planning can't, since a refusal would leave it behind.

**Fix.** Once `submit`, `upgrade` or `fork` has stored its version, it has a node call `Source.begin` for each new input that needs it, and returns only afterwards. The task still makes the slot if the command is killed. An input of 0.5.0 now marks its slot with its name. Nothing shows whose an unmarked slot is, or whether it has moved, so the input stops and offers `slot-at`.

**Test.** `PostgresIT.anInputWithNoSnapshotGetsEveryChangeOnceItsCommandHasReturned` and `ChangeSourceTest.anInputThatAnEarlierReleasePlannedTakesAnUnmarkedSlotOnlyIfItIsVouchedFor`. The first one's half for `submit` passed without the fix, since the task won the race. Its half for `upgrade`, and the second test, were not run without it.

**What failed on the way.** Having `submit` wait for the first commit fell on paper, since a pipeline that crashes would hang it.

**Cost.** An input of 0.5.0 that was stopped within its first epoch asks once. A cluster whose nodes are all of 0.5.0 keeps the gap.
