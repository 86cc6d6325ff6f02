# A crash emptied an unlogged table, and its output went on

The independent check of PostgreSQL found this, a model.

**How it showed.** After a crash of the server, the table had only the later rows.

**Cause.** `reprise_epochs` is logged, and so outlived the rows.

**Fix.** The sink refuses an unlogged table or partition at `submit` and before each load. No such table can keep what it confirms.

**Test.** `PostgresSinkTest.aTableThatACrashWouldEmptyIsRefused`. It fails without the fix.

**Cost.** Each load makes one more query. A running output to such a table stops until the table is logged.
