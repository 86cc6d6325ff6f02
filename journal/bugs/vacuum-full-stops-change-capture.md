# `VACUUM FULL` can stop change capture under `FOR ALL TABLES`

**Found by** a model that read the fix of altered tables. It is open, and loses nothing.

**How it shows.** The input says that the table was truncated or rewritten. It takes a table with no column of a varying length, none of whose rows is as it was when the input last looked.

**Cause.** Such a publication allows `SET UNLOGGED` and back, whose changes the log lacks. That gives the table a new file, as `VACUUM FULL` does. `TableWatch` tells them apart by the table for large values, or by a row that has kept its old transaction, and this table has neither.

**Why it is open.** A row with the transaction of a logged change does not rule out an unlogged spell before that. A checksum of all rows in the cursor would, but must be compared with a snapshot at one place in the log. That was not built.

**Test.** The case `vacuum-full-stops-change-capture.sh`, which is expected to fail.
