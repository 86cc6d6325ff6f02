# A replay read a table's new rows as the old type

- **Found by** the independent check of everyday pipelines, a model, with `replay-misreads-changed-table-rows.sh` and `keep-refuses-a-fix-to-a-table-row.sh`.
- **How it showed.** The fix added a field to a broadcast table's row. `replay --code` billed 50 cents where the fix bills 950. For any fix upstream of a table, `keep` could cut no test.
- **Cause.** The reader got the fix's bytes, and decoded them by production's schema. `keep` folded every earlier change into the reader's starting table, so the fix's row had nothing to replace.
- **Fix.** `Retyped` gives the reader's plan the new type of row, and converts the starting table and production's other changes. Tables that a replay carries across an upgrade are converted too.
  A change that the fix alters stays in a test as an event, in its own epoch.
- **Test.** `ChangedRowsTest`.
- **Cost.** Not measured.
