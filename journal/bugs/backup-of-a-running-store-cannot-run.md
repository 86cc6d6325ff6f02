# A copy of a running store could not run, and did not say why

**Found by** the independent check of administration (`admin/`), a model. **It is still open.**

**How it showed.** A store was copied file by file while nodes ran, so its manifest named objects that it lacked. Restored, the pipeline failed for ever with `NoSuchFileException`.

**What was done.** When a failure names one of the pipeline's objects, its leader compares the commits with a listing. `status` then says how many are missing, that such a copy is not a backup, and from which epoch a fork can go on without skipping output (`MissingObjects`).

**Why it stays open.** The case asks that the pipeline itself goes on and that its captures replay. The copy does not have those bytes. A sound copy of a running store needs a command that makes one under a hold, which is a new feature.

Nothing is said while nodes still have the missing runs in their caches, since nothing fails then. Our first test overlooked that.

**Test.** `RestoredStoreTest.aCopyThatLacksItsStateSaysSoAndNamesAnEpochToGoOnFrom` first failed with "the condition never came to hold".

**Cost.** One listing a minute while a pipeline fails in that way.
