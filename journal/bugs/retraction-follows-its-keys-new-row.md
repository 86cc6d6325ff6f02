# A deletion followed its key's new row in debezium-json

**Found by** the author of the fix that keeps each key's row, a model.

**How it showed.** By reading, and then in the random histories. Read back by its primary key, a join's output lacked rows.

**Cause.** After a shuffle on another key, a row's retraction can arrive after the row that replaces it. Only upsert tables allowed for that.

**Fix.** `Changelogs.endingWithLiveRows` brings a key's changes to one task, and repeats the live row after such a retraction. The changes add up as before, so it can start empty in an upgrade.

**Test.** `RandomChangesTest`.

**What failed on the way.** Nothing.

**Cost.** A shuffle, and each key's row in state, unless the query has the table's key.
