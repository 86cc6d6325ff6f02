# With expiry, a DISTINCT that was read twice doubled a join's row

- **Found by** a tester of earlier fixes, a model, with `shared-distinct-doubles-a-joins-row.sh`.
- **How it showed.** Rows came back just as they expired, and 307 to 834 of 19,500 later rows were joined with them twice.
- **Cause.** The `DISTINCT`'s copy of a row can expire just before the join's, so it sends the row again. Since [an earlier fix](expiry-splits-a-shared-distinct.md), the join took that for a second row.
- **Fix.** If a side's rows are distinct, the join takes an equal one as a renewal, however many steps read them. No stored form changes.
- **Test.** `JoinRenewalsTest.aRowThatASharedDistinctSendsAgainIsKeptOnce`, which failed before.
- **Cost.** The join looks through the key's rows before it adds one, as it does for a `DISTINCT` with one reader.
- **What is open.** If the join leaves out one of the columns, equal rows may be two real ones, so it still keeps both. `faults/known/sql/distinct-row-that-returns-is-joined-twice.sh` shows it. No fix was tried, since the join would have to store the other columns.
