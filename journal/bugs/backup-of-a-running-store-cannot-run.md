# A copy of a running store could not run, and did not say why

**Found by** the independent check of administration (`admin/`), a model. **It is still open.**

**How it showed.** A store was copied file by file while nodes ran, so its manifest named objects that it lacked. Restored, the pipeline failed for ever with `NoSuchFileException`.

**What was done.** When a failure names one of the pipeline's objects, its leader compares the commits with a listing. `status` then says how many are missing, that such a copy is not a backup, and from which epoch a fork can go on without skipping output (`MissingObjects`).

**Why it stays open.** The case asks that the pipeline itself goes on and that its captures replay. The copy does not have those bytes. A sound copy of a running store needs a command that makes one under a hold, which is a new feature.

We looked again for a fix. A leader can't go back by itself, because these two histories show it the same store: a copy that never had the objects, and a sound store whose objects were moved away and will be put back.
In the second, going back would repeat output that nobody agreed to. An order of copying is no way out either: the manifest is itself many objects, and is trimmed while it is copied. No code was tried for either.

The manual now gives the commands for a backup and a restore, and `BackupIT` takes them on two real nodes under 5,000 records a second, with the nodes stopped and with them frozen. It passed at once, since it tests steps and no fix. It covers only a directory.
Our first commands nested a second backup inside the first if its name was used again, so a restore gave the first (`second-backup-restores-the-first`, found by a tester of the fixes, a model). They now refuse a name that is taken.
A tester of the clients, a model, saw in the code that the search left out the objects that hold the order of mixed formats. It now has them, and `MissingObjectsTest` fails without them.

Nothing is said while nodes still have the missing runs in their caches, since nothing fails then. Our first test overlooked that.

**Test.** `RestoredStoreTest.aCopyThatLacksItsStateSaysSoAndNamesAnEpochToGoOnFrom` first failed with "the condition never came to hold".

**Cost.** One listing a minute while a pipeline fails in that way.
