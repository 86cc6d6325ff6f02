# A repair left a column of a shared table wrong

- **Found by** the independent check in `tools/`, a model, with `repair-leaves-a-column-of-a-shared-table-wrong.sh`.
- **How it showed.** Two INSERTs each kept one column of a table. The repair wrote only the row of whichever had written last, and claimed success.
- **Cause.** Outputs of one place shared one last line for each key, though an upsert sets only its own columns.
- **Fix.** Each set of columns is a `KeySpace` with its own last lines. `SharedRows` finds the rows that one output deletes, or in which two set one column, and those are left as unknown. The repair also says if the fix abandons a column, or if production's deletion took other columns with it.
- **Test.** `RepairsIT.eachRowIsAsARealRunLeavesItOrIsListedAsLeft`, which fails on 0.5.0.
- **Cost.** One more entry for each key of such a table during a repair.
