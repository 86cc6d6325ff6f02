# A full store refused `cancel` once the reserve was spent

**Found.** A tester, a model, let another writer take all the room, stopped the pipeline, and could then neither cancel nor purge it.

**Cause.** One reserve served every entry that might lead to room, and the first of those spent it.

**Fix.** `Earmarks` keeps 64 KiB for each of `stop`, `cancel`, `purge` and eviction, which nothing else spends.

**Test.** `StorageTest.aStopACancelAndAPurgeEachHaveRoomThatNothingElseSpends` failed without the fix.

**Cost.** Each pipeline stores 256 KiB more, and each new leader makes one more listing, on the manifest's server. Another writer can still take the room in the moment between its deletion and the write.
