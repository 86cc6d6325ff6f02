# A roll with many partitions filled the heap

The independent check of the lake found this, a model.

**How it showed.** 1,000 rows of 40 columns in 1,000 partitions ended a node with 512 MB.

**Cause.** `RollingFiles` kept 1,000 files open, and counted only their values. Each column's writer also allocates a dictionary.

**Fix.** A writer says what it holds however few its rows are, and a pass takes no more partitions than fit in a thirty-second of the heap.

**Test.** `RollingFolderTest.wideFilesAreNotAllOpenAtOnce`. It needs the new method, so it was not run without the fix.

**Cost.** Such a roll reads its records more often: once for about 17 partitions of 40 columns with that heap. The time was not measured.
