# A slow cache disk held commits back

**Found by** the tester of the core, a model.

**How it showed.** One node's `--dir` slowed to 2 MB a second. The store was quick and all state fitted in memory, but output with 1 s epochs was soon a minute old.

**Cause.** A flush or a merge wrote each new run to the cache on its own thread.

**Fix.** Another thread writes it. The maker waits a second at most, and while any such write is overdue, new runs are not cached. They are fetched from the store if they are read.

**Test.** `StateFaultsTest.aSnapshotDoesNotWaitForItsCopyInTheCache` puts a pipe in the file's place. It "timed out after 20 seconds" before the fix.

**What was set aside.** Finding the node sick would move its pipelines for a disk that they don't need.

**Cost.** An overdue write keeps its run's memory until it ends. The time was not measured.
