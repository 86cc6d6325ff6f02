# A test of isolation paused its own nodes

**Found by** a run of `.ci/run` on shared cores.

**How it showed.** `IsolationIT.noRecordEndsANodeAndEachCrashIsReported` found the neighbour in its third attempt. With four copies on three cores, each of the four failed within two runs.

**Cause.** The test means that running out of memory in a pipeline's own thread ends no node. It started such a thread for each of 50 keys, and each asked for 8 GiB, which fails only after collections of the whole heap. On busy cores the node then went silent for long enough to be given up, as its neighbours' logs said. The manual allows a pause for code that fills the heap.

**Fix.** All 50 threads still fail with an `OutOfMemoryError`. The first on each node asks for 8 GiB, and the others for an array that is refused with no collection. The test now demands the error for heap space by name, as another model advised. That model counted 64 to 85 collections a node in the old test, and agreed that it was wrong.

**Test.** The same test passed 12 of 12 runs under the same load.

**What failed on the way.** Having the 50 threads fail one after another still failed 5 of 12 runs.

**Cost.** None. The test no longer makes a storm of collections, which `aPipelineThatFillsTheHeapTakesNoNodeDown` does.
