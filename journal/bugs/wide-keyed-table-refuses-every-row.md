# A keyed table of 100 columns refused every row

**Found by** the independent check of Kafka, PostgreSQL and the lake (`outside`), by a model.

**How it showed.** `submit` took the table, and no row arrived. With `refused=set-aside` all went to `reprise_refused`, and the job succeeded.

**Cause.** The checksum gave every column to one function, which takes 100 arguments. The error has a class that rows can cause too, and `submit` planned other statements than those that ran.

**Fix.** The checksum takes 99 columns at a time, and gives the same sums as before. `submit` plans the real statements. Before a row is blamed, the load is run with no rows, and if that fails too the output stops.

**Test.** `PostgresSinkTest.aKeyedTableMayHaveHundredsOfColumns` and `noRowIsSetAsideForAnErrorThatNeedsNoRow`.

**Cost.** One empty load in an epoch that has a refusal.
