# The branches of a fork shared an iterator

**Found by** a fixer, a model, as a limit of [the copies](large-part-is-shared.md).

**How it showed.** Each of two branches took the next item from a record's iterator, and the second got the second item.

**Cause.** The JDK's iterators have no `clone`, and so were shared.

**Fix.** An iterator or enumeration of one of the JDK's collections is copied by its fields, which say only where it is. A later branch gets the copy if an earlier one moved the iterator.

**Test.** `ForkedPartsTest.eachBranchHasItsOwnPlaceInACollection`, which failed first with `[1L, 2L, 3L]`.

**Set aside.** An iterator over copies of the remaining elements would walk a table for each record, and its `remove` would miss the record's list.
To refuse an iterator that can't be copied would stop programs in which only one branch uses it, which run rightly.

**What is left,** in `iterator-of-a-stream-is-shared.sh`. A stream's iterator and a `Scanner` have their place in lambdas and readers, and are shared. So are the elements behind any iterator.
If one branch removes through an iterator, the next one's usually throws `ConcurrentModificationException`.

**Cost.** It was not measured.
