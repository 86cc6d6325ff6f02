# LAG gave a later row's value

**Found.** The independent check of SQL's queries, a model, found it with `lag-beside-a-sum-gives-a-later-row.sh`.

**Cause.** In a `RANGE` frame, all rows of one time got their results from the totals after the last of them. That is wrong for `LAG` and `ROW_NUMBER`, which have no frame.

**Fix.** Those two read the totals as they were just after the row entered. A step of their own would have changed the stored state.

**Test.** A case in `queries.sql` of `ScriptCasesTest`, written with the fix and then run on 0.5.0.

**Cost.** The totals of each row of one time are in memory together.
