# Change capture gave a backlog's value to another column (partly open)

- **Found by** a tester of earlier fixes, a model, with `capture-gives-a-backlogs-value-to-another-column.sh`.
- **How it showed.** Under `altered=ignore`, `price` became `old_price` and `new_price` became `price`. An earlier change then gave NULL for `price`. A generated column that was made plain got its neighbour's value.
- **Cause.** `ExpectedColumns` found some columns by name and others by place, and let two claim one value. It also held that only a drop moves columns.
- **Fix.** `LoggedColumns` goes by place if a change has every column that the table has had. Otherwise it stops where a place belongs to a name that is still in use. It also stops if a script reads only a name that has changed hands, and the two columns have one type and differ in a row.
- **Test.** `TableWatchTest.aBacklogNeverGivesAValueToAColumnThatTookItsNameOrPlace`. Seven of its twelve cases fail without the fix.
- **What is open.** A last column that was generated looks like a new one, and is NULL in the backlog. The catalog keeps no trace of that, so a fix needs the cursor to keep each migration's columns until the log has passed it, which was not tried. A name that changed hands also goes by name if a column was added in the same backlog, or if the types differ and the script reads only that name.
- **What was rejected.** Always going by place would break the usual way to change a type, in which a new column is filled and then takes the old one's name. Its earlier changes have NULL there.
- **Cost.** A backlog now stops if a column was renamed, a new one took its name, and the script reads the renamed one. That looks like a generated column that was made plain.
