# A cancelled pipeline's slot outlasted its state

**Found by** a model that read the manual of 0.7.0 for caveats.

**How it showed.** A cancelled pipeline's retention passed, so no fork could carry on from it, but its replication slot still kept the database's log.

**Cause.** Only [`purge --all`](purged-pipeline-kept-its-slot.md) dropped a slot, and its proof needs the last cursor, which goes with the state.

**Fix.** The sweep that takes the last state first frees the inputs, by the same proof. A relative whose own state has gone no longer counts as needing the slot.

**Still open.** It is tried only then, since an absent server must not keep data past its retention. So the slot stays, with a line in the leader's log, if the server is away, or if a fork has moved the slot and expires before its parent. A pipeline with no commit has no cursor. One that was ever restored is left alone, since it may be a copy whose original has a stopped fork on that slot. The case now shows the absent server.

**Test.** `PostgresIT.aSlotGoesWithTheLastStateThatCouldCarryOnFromIt`, which failed without the fix. The simulation has no slots, so it does not cover this.

**Cost.** That sweep reads every pipeline's manifest, and may wait for the server's timeouts, if an input has a slot.
