# Times in a temporal join

Both decisions keep one promise: unless a row is late, no merge of the inputs changes a result. `TemporalJoinsModelTest` draws such merges, with many equal times.

## A deletion with no time of its own

If a table's event time is a column, a deletion carries its old row's time, and so [erased that version](bugs/deletion-erases-its-version.md). Its true time can't be known, so the rule is a definition: the highest time of its partition, and at least its row's plus 1 ms. No watermark has reached that time, so it is never late.

| Option | Verdict |
|---|---|
| The join's watermark when the deletion arrives | It depends on the merge. |
| The source's task sets the record's time | A bundle may hold only some of a source's lines, and would then replay with another time. |
| An operator that is keyed by partition, and keeps its highest time | Chosen. It is ordinary state, so every tool handles it. It costs a shuffle of the versions. |

A filter on the table's key runs after that operator, since the rows that it drops move the watermark too. Plan version 1 has no such operator, and gets only the 1 ms.

## The newest row

A row of time t needs the versions' watermark at t, but its own input's only at t - 1, which is as far as that gets. The join sees only the lower of the two.

| Option | Verdict |
|---|---|
| Join at t - 1, where Flink's watermark would | A version of time t may still come, on time. With a batch of rates that all begin on the hour, a result would depend on the merge. |
| The engine gives the join each input's watermark | It changes the driver, the test kit and trials, and needs more in each log. |
| Move the rows' watermark forward | Every other reader of that table would find rows late. |
| Join at t - 1, and hold the versions' watermark back by 1 ms | Chosen. Other readers of that table wait 1 ms longer, and lose nothing. |

The results' records are then 1 ms earlier than their column, so the engine's own windows can't take them. A join that feeds only window aggregates therefore keeps the old timing, which no window can tell from the new.
