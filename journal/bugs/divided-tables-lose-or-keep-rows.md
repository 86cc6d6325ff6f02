# Tables that filters divide lost rows, or kept stale ones

**Found by** independent testers, models, in four rounds of fixes: [the first](deletions-of-earlier-rows-are-lost.md), [the second](filters-deleted-each-others-rows.md), [the third](filter-in-doubt-guessed.md) and [the move to plan version 3](move-to-version-3-emptied-a-filter.md).

**How it showed.** A row that moved between two pipelines, or between an INSERT and one with a join, was lost. An earlier row stayed beneath `UNION ALL` or several INSERTs, if an update with only a key took it out of all filters. A divided `upsert-kafka` script could move to version 3 only by forgetting what its table held. A filter asked for `sink.shared` though its input had the row. And `try` found changes in an unchanged script of 0.7.0.

**Cause.** Each INSERT decided a key for itself. The earlier fixes arranged for the right one to win, by the order in which source records were read, and each shape of script needed an arrangement of its own.

**The rule.** One operator decides each key of a table, and a doubt travels to that operator.

- `MergedUpserts` keeps each INSERT's row, and deletes a key when none is left. It comes after the operators that version 2 has, so the move keeps all their state, and drops nothing.
- A row that replaces an unknown one is followed by a copy, which a filter that stops it turns into a doubt. That works through unions, whose operator ignores a doubt about a key that has a row.
- A folder doubts only a key's earliest change. If an output would ask, it waits for its other files.
- Two pipelines have no common operator, so the second is refused (`DivisionCheck`).
- A filter of version 2 stores just what it did in 0.7.0.

**Options.**

| Option | Why not |
|---|---|
| Compile the INSERTs as one `UNION ALL`, or as one filter with `OR` | The filters' state is lost in the move. For `upsert-kafka` it is all that says which rows the table has. |
| Have a filter skip the deletion of a row that passes its neighbour's test | It needs the neighbour's columns, which changes what it stores, and does nothing for joins. |
| Delete every key in doubt, and ask nothing | Another program's rows would go in silence. |
| Let a pipeline delete only a row that equals its own | A pipeline that lags first overwrites the other's newer row. Only an order in the table itself could mend that. |

**Test.** `DividedTablesModelTest` runs eight shapes over seven kinds of input, from the start of a history, from its middle and through the move. Before the fix 48 of its 56 scripts failed, some only because a test pipeline holds no contest of keys. By default it runs a third of them. `SqlIT.aSecondPipelineMayNotDivideAKeyedTableUnasked` has the refusal.

The model then found three faults in the fix. Two came from a union whose branches read different columns, in which a late retraction took back the other branch's equal row. Exact inputs now share one scan, and otherwise the union's operator does not expire. The third was a merge that expired while a union before it lived on.

**Cost.** A shuffle and a copy of each row, for INSERTs into one table that read a common table, if an update can take a row out of one of them. In two shapes that copy outlasts the lifetime. A script whose other INSERT used to silence a doubt now asks. Two pipelines pass only by a refusal, which does not see `reprise sql`, another store or another program.

**What the merge can't know.** It has only the rows that have changed since the move, or within the lifetime. That matters if two INSERTs give one key at once, or if one has a join, a total or a union, in which case the move asks for `--keep-state`.

**A fault of the fix.** An independent tester, a model, found that the merge shows the row that reaches it last, where the contest of keys shows the one that was read last. Two deduplications of one folder left a third of their keys with the older row. INSERTs that no update can take a row out of are no longer merged, and `SharedKeysTest` checks that they compete as before.
The rest was [mended later](merged-inserts-let-an-older-row-win.md).

The same tester asked that a finished pipeline not bar the next. It must: the first case of this bug has two bounded scripts that read the same files one after the other.
That was checked again. In [its case](../../faults/known/sql/finished-pipeline-bars-the-next-filter.sh), add one update that moves row 2 from the second filter to the first. Release 0.7.0 runs both scripts, and loses that row. Nothing at `submit` tells those files from the harmless ones, so the refusal stays.

**A fault of that mend.** The next tester found that it no longer merged `INSERT`s that filter two declarations of one stream, so half of 400 rows were lost. Counting any filtered stream then [merged too much](wrong-inserts-were-merged.md).
