# The mends of copies and defaults gave wrong values

Scripts: `copy-of-an-own-list-is-wrong.sh`, `emitting-a-reversed-list-empties-state.sh`, `copy-of-a-view-loses-its-comparator.sh`, `copy-runs-a-records-constructor-again.sh`,
`cyclic-reference-data-loses-its-identity.sh`, `emitted-table-is-copied-for-each-record.sh`, `conditional-assignment-becomes-a-default.sh` and
`defaults-come-from-different-instances.sh`.

**Found by** a tester of the fixes, a model. All were caused or widened by the mends of [copies](fork-still-shares-a-list.md) and
[defaults](class-defaults-become-null.md).

| How it showed | Cause | Fix | The test failed with |
|---|---|---|---|
| An emitted list came out empty. | A subclass of `ArrayList` was cloned, cleared and refilled through its own `add`. | Such a subclass is shared. | `[0L]` for `[1L]` |
| Emitting `list.reversed()` emptied the list in state. | The view was cloned and cleared, and its clone has the same list behind it. | Only the JDK's public collections are cloned. | `NoSuchElementException` |
| A header was not found. | The copy of a view lacked the comparator behind it. | The copy asks the view for a key that it lacks. | `[0L, 0L]` for `[7L, 7L]` |
| Text was escaped twice. | A record was copied through its constructor. | It is shared if that does more than read, or gives other parts. | `[9L]` for `[5L]` |
| A lookup by identity failed. | In a cycle, an unfinished copy counted as a change. | Nothing is copied unless it leads to what needs a copy. | `[0L]` for `[11L]` |
| A table was copied for each record. | It was copied first, and found needless afterwards. | The same. A large collection is judged by its first entry, and the record's constants are shared. | `[1L]` for `[0L]` |
| A payment got the default "suspected fraud". | An assignment inside an `if` looked like an initializer. | One that a parameter may skip is none, nor is one on which constructors differ. | `'reason':'fraud'` |
| Two defaults that are equal in every instance differed. | Each field made an instance. | Each record makes one. | `Expecting all elements ... to match` |

**Test.** Six in `SharedObjectsTest` and two in `InitializersTest`.

**What failed on the way.** The earlier mend took a copy to be harmless, and so made many more of them. Its faults had been rare until then.

**Limits,** of which [later](branch-sees-a-change-to-an-uncopied-object.md) [fixes](copy-hashes-a-half-made-object.md) removed some. What is shared is not kept apart: a later step that changes such a record or list still reaches state, or another branch, as in 0.3.0.
A view of a set that has a comparator and changeable elements still loses the comparator. A large table that is no constant is copied for each record
at a fork, or if the state has a map too.

**Cost.** Not measured.

`fork-empties-a-reversed-list` has the same cause and fix as `emitting-a-reversed-list-empties-state`.
