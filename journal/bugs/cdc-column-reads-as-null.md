# A column that a change stream lacks was NULL in every row

**Found by** the independent check of PostgreSQL in 0.5.0, a model, as a lead.

**How it showed.** A script that read `userId` from a table with `userid` was accepted.

**Cause.** The source did not know which columns were read, and in JSON a missing field is null.

**Fix.** A script's jar lists the columns that it reads, and `Source.expect` passes them on. The source checks them as it is planned, and whenever it connects. So `submit` refuses, and after an upgrade the input stops until the column is there.

**Test.** `PostgresIT.aColumnThatTheChangesLackIsNotReadAsNull`, which fails without the fix.

**What failed on the way.** An option in the URL would have stopped nodes of 0.5.0. Taking the name in lower case would have made a running pipeline retract values where it had added NULLs. A tester, a model, then found that a backlog from before a renaming still gave NULLs under `altered=ignore`. `ExpectedColumns` now knows such a column by its place, and stops if a dropped column leaves that in doubt. `TableWatchTest.aBacklogFromBeforeAColumnHadItsNameGivesItsValuesOrStops` fails without that.

**Cost.** A running script that reads such a column stops once it is compiled anew. A Java pipeline's nullable field is not checked, as in any JSON.
