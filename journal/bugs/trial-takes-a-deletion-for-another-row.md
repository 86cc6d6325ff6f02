# A trigger's trial took a deletion for another row's

**Found by** the check of PostgreSQL's keys, a model, before any release had it.

**How it showed.** A trigger worked out a part of the key from another column, and the pipeline gave the same value. A deletion then missed its row, removed another, or stopped the output. Release 0.6.0 had been right.

**Cause.** A deletion passes the triggers with nulls or with some row's values, and whatever key came out was believed.

**Fix.** A deletion names the row that its key has just written, if there is one. Otherwise a changed key counts only if it is the same with the values of the row that has the given key, and of rows that differ in each part of theirs.

**Test.** `TriggeredKeysTest`.

That left [rows that all agree with nulls](sample-of-rows-vouches-for-a-deletion.md).
