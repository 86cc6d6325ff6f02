# Values and records that were within the limits filled the heap

Scripts: `operators/large-cold-values-fill-the-heap`, `core/merging-large-values-fills-the-heap` and `core/routes-keep-their-largest-record`.

**Found by** the independent check of operators and the tester of the core, both models.

**How it showed.** With values of 2 MB or 15 MB, or records of 1 MB, a node with a heap of 512 MB ran out of it at every attempt.

| Cause | Fix | Test, and how it failed first |
|---|---|---|
| A batch's 256 cold keys were read together, whatever their size. | The reader stops at a 256th of the heap, and the other keys are read when their events come. | `LargeValuesTest.aBatchOfColdKeysIsNotReadAllAtOnce`: it read 67,110,774 bytes. |
| A merge held a whole cell of each layer, and every task's merge did so at once. | A cursor keeps only the key of a value of over 512 KiB, and reads it again to copy it. Flushes and merges reserve the heap for such copies from one budget. Warming up and scans use the same cursor. | `aMergeDoesNotHoldAValueOfEachLayer`: it held 6. |
| Every route, and every task's buffers for rows and state, kept room for the largest that it had ever held. | Each gives up an array that held more than is ordinary. | `LargeRowsTest`: a route kept 4,000,002 bytes. |
| Any credit let a whole batch go, so a large record could wait on every channel. | A task waits while over 2 MiB is in flight beyond its credit. | `LargeRecordsTest`: 17 were in flight. |

**What was set aside.** A budget alone would not do for merges, since one merge of 24 layers of 16 MiB is larger than a small heap.

**Cost.** A merge reads values of over 512 KiB twice. Cold values of tens of kilobytes overlap fewer reads on a small heap. A stream of records or values of over 256 KiB allocates for each. None was measured.

## A bug of the fix

A tester of it, a model, found `cold-keys-of-some-size-are-read-singly`: 2,000 cold values of 20 kB on S3 took 39 s, and 5 s in 0.3.0. The keys that a fetch left out were each read alone. They now go with the next fetch.
`LargeValuesTest.theKeysThatWereLeftOutAreReadTogetherLater` counts the waits, and had over 200 before.
