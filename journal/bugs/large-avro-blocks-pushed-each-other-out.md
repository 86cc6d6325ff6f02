# Large Avro blocks pushed each other out

**Found by** a tester of [the fix for a full heap](small-avro-files-filled-the-heap.md), a model, before any release had it.

**How it showed.** Six files, each with one xz block of 16 MB, took 52 s, and 7 s on 0.7.0.

**Cause.** A task reads its files in turns, and keeps 32 MB of open blocks, which is three of xz. With more, each read found its block dropped, and expanded it from the start.

**Fix.** A large block that pushes another out is read to its end before any other file. So each drop is paid for by a block that ends. Files still take turns while all their blocks fit, and the budget is as it was.

**Test.** `AvroBlocksTest.largeBlocksTakeTurnsOnlyWhileAllFit`. Without the fix, six blocks were opened 72 times, and at most 18 are allowed.

**Cost.** A file can run ahead of the others by one block, as on 0.7.0. In one run each, the six files took 4 s, against 5 s on 0.7.0. One file of six such blocks took 5 s against 2 s, since each large block is still expanded four times.
