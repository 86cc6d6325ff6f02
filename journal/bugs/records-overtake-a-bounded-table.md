# Records overtook a bounded broadcast table

- **Found by** the review of root causes, a model, with `records-overtake-a-bounded-broadcast-table.sh`.
- **How it showed.** All 1,000 payments found no shop, though the table's bounded input had every one.
- **Cause.** Nothing ordered a table's input and its readers' inputs, unless the user gave `after=` or `inTimeOrder`.
- **Fix.** `TableWaits` says from the graph what each input waits for: every input and operator on the way to one of its tables that is bound to end, unless that could be waiting for the input. The barrier tells of their ends, as it does for `after=`, from feature level 7.
  The end of the table's input is not enough, since an operator between them may fire timers for many more epochs. `TestPipeline.finish` keeps the same order.
- **Test.** `TableWaitTest` wires four inputs, tables and `after=` at random, and restarts and rescales them.
- **Set aside.** Holding the records at the reader would hold the barrier too. A task with no partition stays idle while it waits, unlike with `after=`, or the task that has the only partition would not be alone as it starts, and its timers would depend on speed.
- **Cost.** The first records come two short epochs later. A table that is read slowly on purpose, as in the screening example, now needs `awaited=false`. An input that also fills the table still races with its own rows.
