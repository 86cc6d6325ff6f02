# The monitor interval was ignored

**Found by** the independent check of `public/`, by a model.

**How it showed.** At 10 minutes, a quiet prefix took 19 listings in 20 s.

**Cause.** `FolderTables` asked only whether the value was zero.

**Fix.** It becomes the option `every=`. Listings fall on its multiples by the clock, since a task that found a new file long before another could make that one's records late.

**Test.** `PipelineFileTest.aFolderIsListedAsOftenAsItsTableSays` and `BucketInputTest.aLongIntervalLeavesTheListingToBarriers`.
