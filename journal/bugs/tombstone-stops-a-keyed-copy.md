# A tombstone stopped a copy to a keyed table

**Found by** the independent check of scripts, by a model. The case was `tombstone-stops-a-keyed-copy.sh`.

**How it showed.** A script with a column such as `100 / COALESCE(n, 0)` stopped at its first deletion.

**Cause.** Every column was computed for a deletion, which has only its key.

**Fix.** If that fails on the way to a keyed output, `UnseenRows.project` computes only the key. It tries the whole row first, since a tombstone's timestamp and headers come from it. A folder's key-only deletion also stopped a table with a `NOT NULL` column, in a step whose rows nothing used. Such steps are now left out.

**Test.** The query `COMPUTED` of `EarlierRowsTest`.

**Cost.** An exception for each deletion that would have stopped the script.
