# A leader that left for being slow soon got work again

**Found by** a model that tested [slow machines](../slow-machines.md). No release had the bug.

**How it showed.** A slow leader moved its tasks away and handed the pipeline over. The next leader gave it work again, which cost a restart. In the simulation the node was back after 4.6 s instead of 30 s.

**Cause.** The ban was only in the memory of the node that it banned.

**Fix.** From feature level 8, the baton names a leader that has left itself out, and the next leader bans it in turn.

**Test.** `SlowMachineTest.aLeaderThatLeavesForBeingSlowStaysOutUnderTheNext`, whose scene gave the 4.6 s without the fix.

**Cost.** The baton has one more optional field.

**Still open.** Bans of other nodes are lost at any change of leader, and so is the leader's own if it leaves by a restart.
