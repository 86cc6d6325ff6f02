# A move to plan version 3 emptied a filter

**Found by** an independent tester, a model, in the fix for [a move that was refused](move-to-version-3-needed-a-second-operator.md). It was never released.

**How it showed.** A third INSERT shared a filter with those that divide a table. After the move, a row that an update took out of that filter stayed in the third table.

**Cause.** The filter's operator got another name, and started empty. The folder's operator knew the key, so it sent no old row, and the filter took the new row for the key's first.

**Fix.** The operator that gives both forms now sends the filter each replaced row, which it heeds only for a key that it does not know.

**Test.** `EarlierRowsTest.aRowLeavesAFilterThatTheMoveToVersion3HasEmptied`.

**Cost.** In such a script, that filter gets two records for each update.
