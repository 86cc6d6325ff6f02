# A sublist was not copied

Script: `sublist-is-not-copied.sh`.

**Found by** a tester of clients, a model.

**How it showed.** A `process` emitted `best.subList(0, 2)`, and the next step reversed that, and so the list in state. A later top two was wrong. Branches of a fork shared a sublist too.

**Cause.** A plain list could stand only for a class of the JDK's that has no public constructor. `ArrayList`'s sublist is private, but its constructor is public.

**Fix.** A plain collection stands for any of the JDK's views. A concurrent key set, a blocking queue with its capacity, a last-in-first-out view and the other buffers on the heap are copied too.

**Test.** `SharedObjectsTest`. Before the fix `noLaterStepReachesStateThroughASublist` failed with `[0L, 1L]`, and `eachBranchHasItsOwnViewQueueAndBufferOfAnyKind` with `[1L, 2L]`.

**Cost.** Those objects are now copied. It was not measured.
