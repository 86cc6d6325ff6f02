# A backup skipped a table with intervals, and lost captures to the budget

**Found by** checks of the operator's tools, by models.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A backup had no copy of a table with a `Duration` in an `interval` column. | The server prints `01:00:00`, which is no `Duration`. | An interval with no days or months is read as hours, minutes and seconds in ISO 8601, which both take. | `HeldValuesTest` |
| Captures expired while a pipeline waited for a restore. | Only expiry by age waited. | The budget waits too. A full store still evicts. | `AwaitedRestoreTest.theBudgetTakesNoCaptureUntilTheRestore` |

**Cost.** A rewind writes again an unchanged row whose interval was given as text in the server's own spelling.
