# Behind slow commits, a node stored one log an epoch

**Found by** the third landing's tester of the core, a model, after `FEW_GAPS` broke in the check of promises. Release 0.3.0 has it too.

**How it showed.** Writes of output took 1.2 s, so epochs of 1 s followed each other with no pause. The store took logs at once, but half of all epochs stayed pending, and one kill cost 12 gaps.

**Cause.** After a slow checkpoint, logs wait from each barrier until its commit, in case they were what slowed it. With no time between a commit and the next barrier, only one object ever started.

**Fix.** If that object lands within 0.2 s, the link is not what is slow. The pipeline's logs then go on one at a time, for as long as each lands so soon. On a narrow link they are cut to take 0.25 s, so they still wait.

**What failed on the way.** At first any pipeline's quick log released all others', which an existing test forbade. The new test at first passed without the fix, as it gave two barriers for one commit.

**Test.** `UploadQueueTest.capturesThatLandAtOnceGoOnBetweenSlowCommitsThatLeaveNoPause`. Before the fix: `[a second capture in one epoch] Expecting actual not to be null`.

**Cost.** One log may share the link with a slow checkpoint, until it is aborted. Not measured.
