# `VACUUM FULL` can stop change capture under `FOR ALL TABLES`

**Found by** a model that read the fix of altered tables. It is open, and loses nothing.

**How it shows.** The input says that the table was truncated or rewritten. It takes a table with no column of a varying length, none of whose rows is as it was when the input last looked.

**Cause.** Such a publication allows `SET UNLOGGED` and back, whose changes the log lacks. That gives the table a new file, as `VACUUM FULL` does. `TableWatch` tells them apart by the table for large values, or by a row that has kept its old transaction, and this table has neither.

**Why it is open.** A row with the transaction of a logged change does not rule out an unlogged spell before that. A checksum of all rows in the cursor would, but must be compared with a snapshot at one place in the log. That was not built.

**Other ways, judged by reading.** The server refuses `SET UNLOGGED` for a table that any publication names, so a second publication could guard it. But making one needs the table's ownership, which a reader of `FOR ALL TABLES` seldom has, and it would break the user's own migrations. Rows that are older than their file show only that the last rewrite was harmless. The catalog keeps no count of rewrites, and the log's decoder leaves them out. Going on could lose an unlogged load in silence, so the stop stays, and names the option that goes on.

**Test.** The case `vacuum-full-stops-change-capture.sh`, which is expected to fail.
