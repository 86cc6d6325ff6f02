# An idle task that moves costs another input its timeouts

**Found by** `RestartedStampsModelTest`, when a model gave it idle files and 200 seeds. Twenty failed, all of which moved tasks.

**Cause.** A task that is away can't say that input has come, so it [holds event time back](late-records-at-a-move.md) by saying that it is awake. Another input's ordered records then count as merged, and are not paced. That is so for a source's task with idle partitions, and for an idle operator of which all tasks move.

**Why it is open.** It was found in the last hour before a release, and no mend was built. All sources could wait until the task is back, as [they do](second-partition-during-a-move.md) for one that has no partition. But the task must then read each partition before the others go on, keyed tasks need notes of their own, and records in flight must not see it wake. Or a task could say that it is away, a third state for which paced records wait. Either changes the protocol of moves and the trial's model of it, and a mistake there drops records as late.

**Test.** `RestartedStampsModelTest.norShouldAnyBeWhileAnIdlePartitionMoves` stages it, and is expected to fail.
