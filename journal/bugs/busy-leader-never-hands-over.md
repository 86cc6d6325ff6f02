# A busy leader never handed over

**Found.** The independent check of moves and handovers, a model, found it with `busy-leader-never-hands-over.sh`. If each commit outlasted its epoch, `drain` failed after a minute.

**Cause.** The leader asked whether to hand over after it had asked whether to send a barrier. With the next barrier always due, there was never a moment between two.

**Fix.** The attempt makes one decision between barriers, and a handover comes first.

**Test.** `TaskMovesTest.aLeaderHandsOverThoughEachCommitOutlastsItsEpoch` never saw a handover without the fix.

**Cost.** None.
