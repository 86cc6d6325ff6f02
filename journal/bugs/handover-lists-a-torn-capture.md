# After a handover, a capture was listed whose logs had been deleted

**Found.** A tester of the core, a model, found it in 0.7.0 with `handover-lists-a-capture-whose-logs-are-deleted.sh`. The store was full for a few seconds while a leader was drained. `audit` then found 35 of a listed epoch's 37 logs gone, which breaks the brief's first promise.

**Cause.** To make room, a leader deletes the logs of an epoch whose commit it has not proposed, and remembers only in memory that this will be a gap. That was safe while an attempt ended with its leader. Since handovers, the next leader can commit that epoch, and the nodes still report its logs as landed.

**Fix.** A leader does not hand over an epoch whose logs it has given up, but ends that epoch at once and hands over the next. Once it has begun to hand over, it gives up no open epoch's logs.
The baton could have carried the fact, but a node of 0.7.0 would not heed it.

**Test.** `TaskMovesTest.theNextLeaderListsNoEpochWhoseLogsTheLastGaveUpForRoom` broke the ledger's "a capture is whole when it is listed" without the fix. The simulation used to write all of an epoch's logs at its end, so it had none to delete.

**Cost.** Draining a leader on a full store may take one more commit. The first fix ended the attempt instead, which broke the guarantee of moves. `TaskMovesTest.aLeaderThatHasGivenUpAnEpochsLogsHandsOverAfterItsBarrier` and the test after it failed with that.
