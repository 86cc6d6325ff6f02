# A purge left old state in a pack

**Found by** the independent check of `admitted/`, by a model.

**How it showed.** A card number that had been removed and merged away was still in the store after a purge of everything.

**Cause.** A pack stays while any task needs a piece of it, and only a running task rewrites its piece.

**Fix.** A purge ends only once `PackEraser` has written zeros over the pieces that no kept snapshot has. The pack keeps its name and its live bytes, so no stored form changes, and it works on packs of 0.5.0 and on stopped pipelines.

**Test.** `ErasureTest.aPurgeTakesAnOldValueFromAPackThatAnotherTaskStillNeeds`, which failed first.

**What failed on the way.** Giving up packs of state would not have reached those that exist. One hole is left: a replaced leader that stalls between its read and its write can put back a pack that a later purge has erased or deleted. That harms no state.

**Cost.** A purge reads each live pack from before the kept epochs, of up to about 4 MB, and writes those that change. On a full store it waits for that room.
