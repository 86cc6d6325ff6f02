# A move turned a task's clock back

**Found by** a tester, a model, who moved a task to a node whose clock was 3 s behind.

**How it showed.** With no restart, one record's clock was about 3 s before that of the record before it.

**Cause.** A task's clock never says less than it last did, but that reading stayed on the old node.

**Fix.** The `Handover` has it, from feature level 8.

**Test.** `StandstillsTest.aTasksClockDoesNotFallWhenItMoves`.

**Cost.** The task's clock stands until its new node's has caught up.
