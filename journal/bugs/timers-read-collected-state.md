# A timer read state that the collector had deleted

**Found by** the independent check of heirs, a model.

**How it showed.** With state larger than memory and disk, and epochs that were not recorded, a task failed on a missing run, with no fault at all. The pipeline restarted from its last commit, and lost nothing.

**Cause.** A barrier's snapshot names the layers as they are after its merge, and the collector deletes the merge's inputs once that has committed. The task took up the new layers only before a batch, or when its table had grown. Timers that fired before its next record still read the old ones.

**Fix.** `Residency.needsMaintenance` is also true when the stack has a newer view. It is asked before each key, part and timer.

**Test.** `CollectedRunsTest` deletes whatever the last snapshot does not name, and then fires timers. It failed on a missing run before the fix.

**Cost.** One more volatile read for each key, which was not measured.
