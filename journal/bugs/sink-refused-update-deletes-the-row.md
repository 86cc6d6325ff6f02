# PostgreSQL's output deleted rows that should stay

Covers `sink-refused-update-deletes-the-row.sh` and `sink-deletes-first-and-cascades.sh`.

**Found by** the independent check of PostgreSQL in 0.5.0, a model.

**How it showed.** A refused update of a joined row deleted its key's row. A copy of a tree lost a branch that one epoch had moved away from a parent that it then deleted.

**Cause.** A deletion ran sooner than it had to. SQL writes an update as a deletion and a row, and the search for a refused row parted the two. A batch also ran all deletions before its upserts, so they cascaded along old links.

**Fix.** Batches are whole epochs. Deletions come last if the table has triggers, foreign keys or rules. The search for a refused row puts off all deletions to the end of the epoch, and drops those that their keys outlive. If a row then clashes with another, it runs only the deletions that the row needs.

**Test.** Three in `PostgresSinkTest`, from `aKeyThatIsDeletedAndWrittenInOneEpochIsUpdatedOrKeepsItsRow` on. Each failed before the fix.

**What failed on the way.** Two ideas fell on paper. Skipping every outlived deletion refuses two rows that swap a unique value. Keeping the rows' order still cascades when a parent's key changes. An epoch that ends inside the source's transaction can still part a deletion from the rows that follow it; that was not tried.

**Cost,** unmeasured. An epoch with a refused row holds its deleted keys in memory. A table with both triggers and a second unique index takes the slow search when a value passes from a deleted row to another.

## The fix caused new bugs

A new tester, a model, broke it in four ways. To make way for a row, the search ran deletions that were half of an update. That cascaded to other tables, let a bad row oust a sound one, and got round a trigger. The first of those was new, and silent. Putting deletions last for any table with a foreign key also made a reload of 3,000 rows take minutes.

`RowSieve` now runs only the deletions that last, and tries a row that clashed again after the others. Rows may still swap a unique value by deletions, but only all together, and only if the table has no trigger, foreign key or column of its own. Deletions come first again, unless the server's counts show that they changed other rows of the table. Five more cases of `PostgresSinkTest` hold this, and four of them failed before.

A second tester found that a deletion which made way could still cascade to a row that was waiting to move. Such a deletion is now refused. It also found that a foreign key to another table barred a swap, and that shifting a thousand unique values took over a minute. Only references to the table count now, and the whole epoch is first tried as a replacement. Two cases were added after these fixes. A long shift is still slow in a table whose rows can't be replaced.
