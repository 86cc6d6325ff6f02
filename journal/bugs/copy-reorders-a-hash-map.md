# A copy of a hash map came in another order

- **Found by** a tester of fixes, a model, in landing 5. It was a regression from this round's copies of results and at forks.
- **How it showed.** A `process` emitted a `HashMap`, and a list that it had made by going through the map. A later step paired the two wrongly. That took no fault.
- **Cause.** The copy started from a clone, whose table is sized to its entries, and the order follows from the table's length.
- **Fix.** The copy of a `HashMap`, `HashSet`, `ConcurrentHashMap` or its key set gets a table as long as the original's. A `Hashtable` is filled backwards.
- **Test.** `CopiedOrderTest`, whose two tests failed first.
- **What remains.** Keys that are hashed by identity get new hashes when they are copied. The order within a bucket that has become a tree may differ too. By the code, the copy of a map that `merge` has filled past its limit grows one `merge` late.
- **What failed on the way.** The first fix let the copy grow as it was filled, so a map of 13 keys that `merge` had made still changed its order. Another tester of fixes showed that, and it has a third test. The second fix let a full copy grow one `put` late, as the last tester showed; that has a fourth, and no tester came after its cure. Copying into a `LinkedHashMap` was dropped on paper, as it changes the class, and the place of later entries.
- **Cost.** A copy of a map that was once large has its large table. It was not measured.
