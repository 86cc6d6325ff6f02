# A hosted row changed its key, and lost its names

- **Found by** an independent check of the fix that gave rows their types' names, a model. No release had it.
- **How it showed.** A `MapState` did not contain the keys that it listed, if they were rows made by name. After a job of 0.7.0 was built again, state under such keys started afresh. A row from broadcast state, or from an `Either`, threw when it was read by name.
- **Cause.** Each copy made a row positional, while a fresh one stayed as it was made, so one key had two texts. The names were left out of every text, even where no type would give them again.
- **Fix.** A copy remembers that its row was made by name, and is written so, as 0.7.0 wrote it. The names are left out only in keys and under a row's type. One text for all rows was rejected, since the keys of `keyBy` that 0.7.0 stored would not be found.
- **Test.** `RowsTest`.
- **Cost.** A small map for each copy of a row that was made by name. As in 0.7.0 and unlike on Flink, such a row is another key than one made by position. One with a field that was never set is another key than its copy.
- **Why that stays open.** Release 0.7.0 stored both forms, each hashed to its own task, so one text for all rows orphans the state of jobs that are right today. No upgrade can move a key to another task, and the library can't tell whether an operator's state began under that release. A stop at the second form would need both to meet in one task. A mend needs a mark in the plan that an operator began with one form, which was not built. `RowsTest` expects the bug.
- **Looked at again before 0.8.0,** by reading only. Looking under the old texts when the new one finds nothing can't serve `keyBy`: a row with n null fields had 2^n + 1 texts, each with its own task, and the sender must choose one without seeing any state. Keeping 0.7.0's text for each form and ignoring the form only in the choice of a task would move stored keys too. So the mark in the plan is the only mend that we know. It would help only new operators, and the senders, `upgrade`, replays and trials would all have to go by it. It is possible, and was not begun in the last hour before a release.
