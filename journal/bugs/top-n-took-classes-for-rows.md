# Top-N and deduplication took users' classes for SQL's rows

**Found by** the independent check of what a Java pipeline computes (`dataflow/`), a model.

**How it showed.** Updates of an entity were left out, and a function that changed its record changed it twice (`best-and-top-n-miss-an-update.sh`, `top-n-shares-a-changed-record.sh`).

**Cause.** The operators were written for generated rows, which can't change and whose `equals` compares everything.

**Fix.** Only a `ScriptRow` is compared. `ranked` reads its old and its new records from state apart. `best` gives each call of a user's function a copy, including the calls of `replaces`, which the check had not tried.

**Test.** Two cases in `JavaOperatorsTest`, which failed before the fix.

**What failed on the way.** The library sees only the API, which can't copy a record. So `Copies` passes one through a list of state that is empty between calls. `TopN.placeOf` still uses `equals`, which is the stated contract of `Weighted`.

**Cost.** `ranked` decodes each moved record twice, in SQL too. `best` in Java encodes up to three more records for each that it takes.
