# An output set keys that had not changed

**Found by** the tester of the last landing's fixes, a model. [The fix for respelt keys](copy-loses-rows-whose-keys-are-respelt.md) caused it, and no release had it.

**How it showed.** With a `citext` key, a trigger on `UPDATE OF email` fired for every row. The output also waited for any open transaction that had added a child of the row.

**Cause.** Every upsert set the key's column.

**Fix.** The upsert leaves the key alone. A statement of its own respells a row, and only if the batch deletes the key as the table spells it, and ends with a row in another spelling.

**Test.** `PostgresSinkTest.aKeyIsUpdatedOnlyIfItsOldSpellingIsDeleted`.

**What failed on the way.** Respelling wherever the texts differ was dropped on paper. A pipeline that writes a score for `ann` would have renamed the application's `Ann`, which 0.5.0 did not.

**Cost.** One more query for such a table's batches that have deletions, which was not timed. A respelt row is updated twice, and its triggers see both.
