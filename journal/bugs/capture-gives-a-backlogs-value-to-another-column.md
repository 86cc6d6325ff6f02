# Change capture gave a backlog's value to another column (partly open)

- **Found by** a tester of earlier fixes, a model, with `capture-gives-a-backlogs-value-to-another-column.sh`.
- **How it showed.** Under `altered=ignore`, `price` became `old_price` and `new_price` became `price`. An earlier change then gave NULL for `price`. A generated column that was made plain got its neighbour's value.
- **Cause.** `ExpectedColumns` found some columns by name and others by place, and let two claim one value. It also held that only a drop moves columns.
- **Fix.** `LoggedColumns` goes by place if a change has every column that the table has had. Otherwise it stops where a place belongs to a name that is still in use. It also stops if a script reads only a name that has changed hands, and the two columns have one type and differ in a row.
- **Test.** `TableWatchTest.aBacklogNeverGivesAValueToAColumnThatTookItsNameOrPlace`. Seven of its first twelve cases fail without the fix.
- **A second fix.** Places are also known up to the first dropped column, so the input now stops too if a column was added in the same backlog. Two more cases failed without that. [A last column that was generated](backlog-lacks-a-column-that-was-generated.md) stops it as well.
- **What is open.** If a script reads only the name that changed hands, it gets the former column's value where the types differ, where the former was dropped and the other is NULL, or where a dropped column hides the places. `faults/known/tables/backlog-takes-another-column-for-a-replacement.sh` shows the first. Stopping at more of these [halted the usual way to widen a column](backlog-of-a-column-swap-stops-for-good.md), which looks the same in the log. For hidden places nothing was tried, since the log has no columns' numbers.
- **What was rejected.** Always going by place would break the usual way to change a type, in which a new column is filled and then takes the old one's name. Its earlier changes have NULL there.
- **Cost.** A backlog now stops if a column was renamed, a new one took its name, and the script reads the renamed one. That looks like a generated column that was made plain.
