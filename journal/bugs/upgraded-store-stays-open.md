# A store of 0.6.0 stayed open to every local user

**Found.** The independent check of the product's guards, a model, confirmed it with `upgraded-store-stays-open.sh`.

**Cause.** Release 0.7.0 closed only the files that it wrote. Old runs of state and held captures stayed readable.

**Fix.** A process's first write of a pipeline's object closes `pipelines/` itself to other users, and every new leader makes such a write. That folder is removed only once it has no old file left.

**Test.** `DirectoryStoreTest.whatAnEarlierReleaseLeftOpenIsClosedWithTheNextWrite` failed without the fix.

**Cost.** None. A backup that 0.6.0 made stays open, and so does a folder that no node's user owns.
