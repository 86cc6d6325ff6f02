# A second fork into its parent's moved folder stops, though nothing was restored

**Promise.** upgrades.md: a fork from the last commit of a cancelled pipeline repeats nothing; only a restored store stops its output (P25).

**Shows.** `old` is cancelled and its output folder moved, with `.reprise/`. Fork `bad` to the new path fails on its first record, writes nothing and is cancelled. Fork `good` is accepted,
and then never publishes: "has an epoch that this store did not commit, as when a store is restored from a backup". Nothing is lost, and it names `--redirect` to another place.

**Cause.** `Upgrader` stores `forks/handover` only if `own.mayInclude(url)`, which goes by the path. But `EpochDelivery.handOverFromParent` hands over in every folder that has the parent's mark, "however it is named".
So each fork notes its own `madeMillis`, and the second takes the first's for foreign. A bind mount or a new mount point should do the same (not run).
Direction: also count as in place any folder that has the parent's `.reprise/NAME` mark. Always storing the time would let a backup with a trial fork hide a lost one.

**A regression of** [the check for a lost fork](fork-after-restore-repeats-lost-fork.md).

**Control.** `CONTROL=1` (the folder is not moved) publishes on the new build.

**Found by** a tester of fixes in landing 5, a model. It is open, and no fix was tried (case (since [settled](../restores.md))).
