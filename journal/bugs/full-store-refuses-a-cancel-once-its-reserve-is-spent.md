# A full store refused `cancel` once the reserve was spent

**Found.** A tester, a model, let another writer take all the room, stopped the pipeline, and could then neither cancel nor purge it.

**Cause.** One reserve served every entry that might lead to room, and the first of those spent it.

**Fix.** Whoever spends the reserve puts 16 KiB straight back for each of `stop`, `cancel`, `purge` and eviction, which nothing else spends.
The first version wrote those beforehand, at five more requests for each pipeline on a healthy store. That shifted the simulation's random numbers, and showed two tests that pass only by their seed. Without those requests, `AdaptingTest.keyedTasksStayOnASlowNodeIfTheirHeirsHaveNoRoom` failed at 16 of seeds 1 to 20, and `PlacementTest.aPipelineWhoseLoadSwingsDoesNotKeepMoving` at 2 of 5.

**Test.** `StorageTest.aStopACancelAndAPurgeEachHaveRoomThatNothingElseSpends` failed without the fix.

**Cost.** Other changes get 192 KiB of the reserve, in place of 256. Another writer can still take the room in the moment between a deletion and the next write.
