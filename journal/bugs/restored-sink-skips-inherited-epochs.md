# After a restore and a change of leader, a user's sink skipped epochs in silence

**Found by** a tester of the first landing's fixes, a model.

**How it showed.** The store was restored while a sink that checks nothing was down, and the leader changed. The sink then skipped every waiting epoch, and 50 of 57 records were lost.

**Cause.** Only the leader that committed an epoch knew that nobody had been given it.

**Fix.** Before a sink first reads a part of an epoch, its node writes an empty object beside the staged parts (`GivenNote`). A sink that skips an epoch with no such object is refused by any leader.
A sink that has checked an epoch's time, as Kafka's does, needs none. Epochs that an earlier release may have committed are exempt.

**Tests.** `RestoredStoreTest.aSinkThatSkipsWhatNoLeaderGaveItIsRefusedByAnyLeader` first failed with "Expecting actual not to be null". `aSinkMaySkipWhatAnEarlierLeaderGaveIt` holds the other side, and passed before too.

**Designs set aside.** An entry in the manifest before each try would say only that the sink was called, and the sink in this case was called while it was down.

**What remains.** A full store refuses the object, and publishing goes on without it. If that epoch is then given again, a sink that rightly skips it is stopped.

**Cost.** One write for each epoch and output of such a sink, before its first record. Not measured.
