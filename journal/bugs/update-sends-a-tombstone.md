# An update behind a filter was written as a tombstone and a row

- **Found by** the check against public scripts, a model, with `update-sends-a-tombstone.sh`.
- **How it showed.** A copy of an `upsert-kafka` table through a filter sent a tombstone for each update, though the key stayed.
- **Cause.** A filter on other columns than the key asked for retractions, and `Changelogs.upserts` wrote each at once.
- **Fix.** At plan version 2, `Changelogs.filter` takes a change stream's upserts as they are. It keeps one copy of each row that passed, where the old plan kept two.
- **What was not chosen.** Turning every row that fails into a deletion needs no state. But it would delete keys that never had a row, and so another writer's.
- **Test.** `UpsertOutputsTest.aFilteredCopyDeletesAKeyJustWhenItsRowLeaves`.
