# A backlog gave NULL for a column that had been generated

- **Found by** a tester of earlier fixes, a model, with `backlog-lacks-a-column-that-was-generated.sh`.
- **How it showed.** Under `altered=ignore`, a change from before `DROP EXPRESSION` gave NULL for the table's last column.
- **Cause.** The log leaves out generated values, and the catalog keeps no trace of the expression. So the column looked like one that had been added since.
- **Fix.** The cursor keeps the numbers of the columns that it has seen as generated. `LoggedColumns` stops at a change that lacks one which the script reads. A cursor of 0.5.0 has no such list, so this release must have seen the table before the migration.
- **Test.** `TableWatchTest.onlyAChangeFromWhenTheLastColumnWasGeneratedStops`, which failed before.
- **Cost.** The input stops, since it has no value to give. The cursor has a few more bytes.
