# A node's cache gave the state of another history

This also covers `new-store-gets-old-state`.

**Found by** the independent check of the core (`core/`), a model.

**How it showed.** After a store was put back from a backup, a node that had kept its disk started a task from state of before the restore, and
committed wrong counts in silence. The same happened when a store was deleted and a pipeline of the same name was submitted.

**Cause.** The disk cache told runs apart by the store's URL and the object's name, length and CRC32C. Such a store uses its names again. The checksum
added nothing: every block ends in its own CRC32C, so the CRC32C of a whole run depends only on the lengths of its blocks.

**Fix.** A run's name ends in 64 random bits (`RunNames`): those that tasks write, the copies of a fork or a step back, and those in a repair's folder.
A run of an earlier release has no such name, so it is cached only while a task uses it, and never taken from an earlier process.

**Tests.** `StateFaultsTest.aCachedRunIsNeverTakenForItsNamesakeOfAnotherHistory` failed before the fix. `ClusterTest.aPipelineRunsAcrossTheNodesWithEveryEpochListed` checks the names.

**What failed on the way.** We first meant to add the random part in `LayerWriter`, for every writer at once. But a replay's `Scratch` knows the files that it may delete by their names.

**Cost.** 17 bytes for each run that a manifest names. Until compaction has replaced the runs of an earlier release, each attempt fetches them again. Not measured.
