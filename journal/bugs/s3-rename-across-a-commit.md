# An S3 object was read twice if a barrier met its renaming

**Found by** the fixer of [renames between barriers](young-file-is-renamed-between-barriers.md), a model, as a limit of that fix.

**How it showed.** A followed object was copied and then deleted, as `aws s3 mv` does. If a task listed the folder for a barrier between the two steps, the records were output twice.

**Cause.** Two equal objects in a barrier's listing were taken for copies from then on, however young the second was.

**Fix.** If a barrier's listing has a new object that may equal another, the task waits until it has known it for 5 s, and lists again. An original that has gone by then is judged as any rename is. Objects may be equal if they have the same ETag,
or the same length from 5 MiB up, since the copy of an object that was uploaded in parts has another ETag. A name that comes during the wait stays new until the next barrier, so the wait is bounded.

**What can't be mended.** These two histories are the same requests at the same times: `PUT a`, `PUT b` with the same bytes, a long pause, and `DELETE a`.

1. A tool renames `a` slowly. Its records are due once.
2. A producer sends two equal batches, and a cleaner removes the first. They are due twice, as the manual promises.

During the pause the second needs `b` published, and the first forbids it. Holding every equal object for an operator would stop the second for good. So some pause is always too long. The first script had one of 20 s,
and stayed among the known cases until [the proof](../file-ledger.md) had been checked. We did not stretch the wait to pass it: that would only move the limit, and hold commits longer.

To check this, read that script as the second history: it needs no change. It sends `PUT a`, `PUT b`, waits up to 20 s for the second record, and sends `DELETE a`. A producer and a cleaner that keep every rule of the manual would send just that, and the manual
owes them the record twice, where the script asks for it once. No output meets both, whatever is remembered and however long the system waits. A tool that renames by `CopyObject` shows a reader no more, since S3 keeps no mark of where an object came from.
`FollowedFolderTest.equalObjectsAreBothRead` and `filesWithEqualBytesAreNotTakenForOneAnother` hold the other side. So only a change of the promise is left, to stop at every equal object, and that would stop any feed that sends one batch twice, such as a heartbeat.

**A second opinion**, by a model that did not write the above, in landing 4: the argument holds. The case sends two plain `PUT`s and a `DELETE`, so its requests are the second history's, and by the time of the `DELETE` the record is published and can't be taken back.
It needs one premise, that an equal object is published within some bound while its original stays. Holding it until the original goes does not escape that: a cleaner's deletion then looks like the rename's, and a feed with no cleaner waits for ever.
A real `CopyObject` may keep the original's metadata, but so may a producer's second upload. What the argument does not show is that 5 s is the best bound. A longer one would cover more renames, such as that of a large object whose deletion is retried, and would hold commits for as long.

**A bucket that encrypts with KMS** gives each copy another ETag, so its small objects got no wait. Since landing 3, a young object that has another's length is also compared by its last 4 KB, which the original's task had noted when it found it.
`aRenamingIsWaitedForThoughTheCopyHasAnotherETag` first failed with "Expecting code to raise a throwable". It was not tried on a real bucket with KMS. It costs each task that does not have such an object open one small read of it, at one barrier.

**Set aside, on paper.** Leaving the new object unread for a while would hold the watermark for ever if equal objects kept coming, or else make their records late.

**Tests.** `FollowedFolderTest.anObjectWhoseRenamingABarrierMeetsIsReadOnce` and `aRenamingThatBeginsWhileABarrierWaitsForACopyIsNoticedAfterIt` first failed with "Expecting code to raise a throwable". Their set-up changed afterwards,
because the helper that reads also does a barrier's listing. `aBarrierWaitsOnlyForANewCopy` guards the cost.

**What this fix broke** (`equal-objects-stop-the-reading`). The task slept through the wait, so a stream of equal objects halved its throughput, as a tester of the fixes, a model, found. Now only the barrier waits, and what is open is read on.
`SlowListingTest.aBacklogIsReadWhileABarrierWaitsForEqualObjects` first failed with 16 records in the epoch.

That in turn left an object that came during the wait unopened, so it held no watermark while the others were read on, and its records could be late. Its fixer, a model, had named this as a lead, and a tester of the clients, a model, showed it (`s3-wait-lets-the-watermark-jump`). Now it is opened as soon as it is listed, and is read only after the barrier.
`anObjectThatComesWhileABarrierWaitsHoldsTheWatermarkAndIsReadAfterIt` first failed with one partition for three.

**Cost.** An epoch in which an equal object arrives commits up to 5 s later, and objects that come meanwhile are read after it. A cleaner that deletes the original within those 5 s stops the pipeline as a rename would, which it did before only within one epoch. Not measured.
