# One epoch of a backlog filled the store, and the job never ended

**Found by** the project's own journal, which had admitted runs that never ended on small disks.

**How it showed.** A job with 120 MB of output, on a store of 64 MB, stood still with no epoch committed. With `--epoch 1s` it finished.

**Cause.** Epochs end by work and time alone. Staged output is freed only after its commit, and the barrier waited behind tasks that waited for room.

**Fix.** While the store is full, the leader lists the open epoch's output every 10 s. If that is 8 MiB or more and has stopped growing, it ends the attempt, deletes that output, and shortens the next epochs. It does so only if some node has yet to report its checkpoint, so no commit of those parts can land.

**Test.** `StorageTest.anEpochWhoseOwnOutputFillsTheStoreRunsAgainInShorterOnes`, in the simulation. Before the fix, no epoch had committed after 300 s.

**What was set aside.** A barrier as soon as the store is full comes too late, since the parts before it can't land. A fixed bound on an epoch's bytes would need the store's size, which S3 does not tell.

**Cost.** The epoch's work is done again, after a wait of 10 to 20 s in which neighbours may wait too. A new leader starts with the usual length, and may have to learn again. State that fills the store within one epoch is not counted. Not measured.

## The next epoch's output

A tester of this fix, a model, found `next-epochs-output-fills-the-store`. While one slow task holds an epoch open, the others fill the store with the next. The leader now counts and deletes that output too, and `StorageTest.soDoesOneThatWaitsWhileTheNextOnesOutputFillsIt` saw no commit before.

That helped only if the task was quicker at the next attempt, and the script's task is slow every time.

**Fix.** For as long as the epochs are shortened, each barrier says that it holds. A task that has passed such a barrier does nothing until its epoch has committed, so no output of the next epoch is staged or takes memory.
A task past the barrier has sent and taken all of that epoch, so none that is still in it waits for one that is held.

**Tests.** `OverlappingEpochsTest.noTaskEntersTheNextEpochWhileABarrierHolds` ("expected: 0L but was: 1L"), and the test of the simulation above, which now also demands that barriers hold and later cease to ("Expecting value to be true but was false").

**Cost.** A barrier takes one more byte on the wire. After such a rollback, tasks stand still during each commit, until the epochs are back at their usual length. A partition that wakes just then may miss its grace, as on a node that pauses. Not measured.
