# A step back missed a key that the table trims

**Found by** a tester of the third landing's fixes, a model. [Putting tables back](restore-leaves-stale-rows-in-a-table.md) had left it out.

**How it showed.** Padded codes went to a `varchar(4)` key, or through a trigger that trims them. A step back left the undone row.

**Cause.** The rewind looked only at the keys that the undone epochs had written, as they had spelt them, and the table had no such row to delete.

**Still open.** The case is `faults/known/tables/step-back-misses-a-key-that-the-table-trims.sh`.

**The attempt.** Commit 5ca4abd5e let a sink say whether it may alter keys, which PostgreSQL did for a bounded type or a trigger that runs before each row. If such a table lacked a key that was written to it, it was treated like one that rounds its keys: all its keys were compared, and the captured output was written again in order.

**Why it was undone.** It [deleted rows that it should have left](step-back-deletes-others-rows-under-a-varchar-key.md), under plainer use than this bug needs.

**What is left to try.** Ask the table for each written key as it would keep it, by a cast or by an insert that is rolled back, and compare just those. Counting only the missing keys that are longer than their `varchar(n)` was not tried, since such a table would still lose other writers' rows.
