# A parallel stream lost its changes to the items of a stored `HashMap`

- **Found by** the independent check of values and operators, a model, with `values/parallel-updates-of-items-are-lost.sh`.
- **How it showed.** Threads only read the map and changed its items, and some of 4,000,000 updates were lost.
- **Cause.** A thread found the collection still encoded, and waited for the lock of its `EditedItems`. Another decoded everything meanwhile. The first then decoded a second copy of its item, which the collection did not hold.
- **Fix.** `EditedItems` notes under that lock which collection has taken its items, and a late reading of a map or a list asks that. One thread sees no difference, so it needs no rule.
- **Test.** `LongCollectionsTest.aThreadThatWaitsWhileAllIsDecodedGetsTheCollectionsOwnItem` holds the lock until the reader is blocked, for five kinds of collection.
- **Cost.** One comparison for each reading of an encoded collection.
