# A table lost the rows whose keys were respelt

**Found by** the last landing's tester of SQL and connectors, a model.

**How it showed.** A script copied a table with a `citext` key in four tasks. After `SET email = lower(email)`, the copy had 131 of 201 rows. With one task it kept them all, in the old spelling.

**Cause.** The two spellings are two keys to the pipeline, and went to two tasks. The loader let the later task win, even with a deletion. And an upsert never set the key's columns.

**Fix.** Where a column may merge spellings, each task's last row is found first, and among an epoch's tasks a row beats a deletion. Tasks have no order, so that is always one of the right results. Such a column is now set too, [where it is respelt](sink-fires-a-trigger-on-an-unchanged-key.md), if the user may update it.

**Test.** `PostgresSinkTest.aKeyThatIsRespeltKeepsItsRowWhicheverTaskDeletesTheOldSpelling`. The test was written with the fix, and not run without it. The original script showed the failure.

**What failed on the way.** Letting a deletion take only its own spelling was dropped on paper, since a pipeline may rely on deleting `ANN` by `ann`.

**What is left.** The deletion still wins if the row overtakes it on the way to one task. No fix was tried: the table sees a row and then a deletion from one task, just as when a pipeline means to delete `ann` by `Ann`. The case `faults/known/tables/deletion-of-an-old-spelling-comes-last.sh` sends them in that order. An epoch with a refused row was [mended later](sieve-loses-respelt-rows.md).

**Cost.** Such a table's rows are sorted twice, and respelling one takes the lock of a change of key. Any table with a key of strings costs one more query of the catalog for each commit. Neither was timed.
