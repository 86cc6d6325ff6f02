# A leader could not leave for a node that had paused

**Found.** A tester, a model, paused one of two nodes for 5 s, and then stopped the other. That kept its work until its time ran out.

**Cause.** A leader leaves a node that let it down out for 30 s, and did so even when it had to go and no other node was left.

**Fix.** A node that must leave, and has left out all the others, uses them again.

**Test.** `SlowHandoverTest.aLeaderLeavesForItsOnlyPeerThoughThatOncePaused` failed without the fix.

**Cost.** If the link to that node is still broken, the move fails.
