# A new leader overstated a backlog

**Found.** A model saw "behind by 94 s" 14 s after a pipeline had last kept up, just after its leader was killed.

**Cause.** The amount is at most the time since the pipeline last kept up, but a new leader inherited that time only within a spell.

**Fix.** If no spell is open, it starts from the last commit.

**Test.** `KeepingUpTest.norIsItIfTheBacklogBeginsUnderANewLeader` failed without the fix.

**Cost.** A backlog that was under 10 s old at that commit is understated by its age.
