# A step back missed a key that the table trims

**Found by** a tester of the third landing's fixes, a model. [Putting tables back](restore-leaves-stale-rows-in-a-table.md) had left it out.

**How it showed.** Padded codes went to a `varchar(4)` key, or through a trigger that trims them. A step back left the undone row.

**Cause.** The rewind looked only at the keys that the undone epochs had written, as they had spelt them, and the table had no such row to delete.

**Fix.** A sink says whether it may alter keys, which PostgreSQL does for a bounded type or a trigger that runs before each row. If such a table lacks a key that was written to it, it is treated like one that rounds its keys: all its keys are compared, and the captured output is written again in order.

**Test.** `RewindIT.aStepBackFindsTheKeysThatATableHasTrimmed`. The test was written with the fix, and not run without it. The original script showed the failure.

**What failed on the way.** Treating every such table so was dropped on paper. A `varchar(255)` key and a trigger for `updated_at` are common, and each step back would have written all their rows again.

**What is left.** The sign is missing if a key was deleted under a second spelling before the epoch, and written under the table's own after it, and no other key is respelt. Its earlier row then comes back. That was reasoned, and not run.

**Cost.** One more pass over the temporary files of such a table. If somebody else has deleted one of its rows, `--tables rewind` now compares all its keys, and so may delete others' rows, as the manual says that it can.
