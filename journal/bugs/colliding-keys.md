# Keys of one hash took quadratic time

**Found by** the project's own documents, which had admitted that such keys slow a pipeline down.

**How it showed.** 200,000 UUIDs that share 8 particular bytes took over 75 s, where others took 5.

**Cause.** The hash of keys is fixed and has no seed, and three places went through all the keys of one hash: the table's probe, the search of a run's block, and the timers, which are queued by hash and each followed the first key to wake.

**Fix.** Runs, key groups, filters and logs all hold that hash, so it stays. The table's index refuses an entry whose probe is long, and such entries go to ordered trees. That also covers keys whose hashes are only alike. A long block is searched by halves. A timer that has just been queued again is not queued twice.

**Test.** `CollidingKeysTest` "timed out after 45 seconds" before the fix, and takes about 7 s. `StateModelTest` now draws 41 keys of one hash, and not 5, so that they overflow.

**What remains.** A run keeps the cells of one hash in one block. While such keys are cold, each batch that names one reads that whole block. All of them also belong to one task.

**Cost.** The trees are on the heap, and `--memory` does not count them. Ordinary keys pay one more comparison for a miss. Neither was measured.
