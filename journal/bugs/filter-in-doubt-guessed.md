# A filter in doubt guessed who else writes its table

**Found by** independent testers, models, in the fix for [filters that deleted each other's rows](filters-deleted-each-others-rows.md).

**How it showed.** In four ways. A filter deleted another pipeline's row. It left a stale row if another table's INSERTs had the same filter, or if the script wrote two Iceberg tables with no `catalog-table`. And a row that moved between filters was lost if its table was declared twice.

**Cause.** Whether to delete in doubt was decided in the filter's operator, which outputs share, from a guess at who else writes the table. Tables were told apart in two different ways.

**Fix.** The filter only marks a deletion as in doubt, and each output settles that for itself. `WrittenTables` alone says which declarations are one table, and those that filters divide become one output, or are refused if they differ.
Writers outside the script can't be known. In two of the cases the script saw the same update, over a row that another pipeline had written, and one needed it deleted and the other kept. So plan version 3 asks, and `sink.shared` answers. Earlier versions leave the row, as 0.7.0 did.
We weighed asking the cluster who writes the table. It knows neither of a later pipeline nor of another program, and could not tell a first load from a rival.

**Test.** Four new ones in `EarlierRowsTest`, from `aFilterInDoubtAsksWhetherAnotherPipelineWritesItsTable` on, and one for the earlier versions.

**Cost.** One option. A script that filters `upsert-kafka` with a lifetime into a keyed table needs it at version 3, and so does one that meets an update with only a key for an earlier row. Three of the four scripts now stop at that question, and are right once it is answered.
