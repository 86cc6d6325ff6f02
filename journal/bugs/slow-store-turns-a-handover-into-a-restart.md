# A slow store turned a handover into a restart

**Found.** A model found it in a fleet of 4,000 pipelines, and showed it with one listing that was 16 s late.

**Cause.** The tasks' timer for a silent leader ran while the next leader waited for the store. The same mistake had a second form, which was found by reading: if the write of `TakenOver` landed but failed, the leader found no baton and started a new attempt.

**Fix.** [The controller vouches for a leader that is on its way](../waiting-for-a-leader.md). A leader remembers what it has tried to take over, and leads that once the manifest shows its own fence and no baton.

**Test.** In `SlowHandoverTest`, `anyOneCallOfTheNextLeaderMayStall`, `aTakeoverWhoseReplyIsLostStands`, `tasksWaitForAnElectionThatWaitsForTheStore` and `manyPipelinesLeaveANodeThroughAStoreThatStallsAtRandom` failed without the fix. `tasksThatNoLeaderWillTakeOverStop` checks that orphans still end.

**Cost.** Tasks that were between leaders, and cut off from both the controller and the store, ran on. That was [a bug of its own](node-cut-off-in-a-handover-runs-for-ever.md).
