# A sample of rows vouched for a deletion's key

**Found by** reading, before any release had it.

**How it showed.** Under `NEW.d = coalesce(NEW.v / 100, 0)`, the deletion of `(a, 2)`, which had no row, removed `(a, 0)` if the first 10,000 rows all had a `d` of 0. Its kin were a deletion that missed the row which its key had written, and one whose key the trigger looked up in a table that had changed since.

**Cause.** Trials can show that a key depends on other columns, but never that it does not. Finding no such sign was taken for a proof.

**Fix.** The check has three answers.

| Does the key depend on the given key alone? | Shown by | The deletion |
|---|---|---|
| Yes | The triggers' code, which `TriggerCode` reads | Removes the row that the trial names |
| No | Any row of the table whose values give another key | Keeps the key that it was given |
| Unknown | Neither | Removes the row that the trial names if its key wrote that row, and stops if another did |

Without a yes, the output also stops if the notes show that the key wrote some other row. The limit of 10,000 rows is gone.

**Options that lost,** on paper.

- Searching the whole table, and nothing else, still takes a table whose rows all agree for a proof.
- A copy with only the key's columns makes `NEW.v` fail, but not `to_jsonb(NEW)`, and can't see a lookup.
- Trusting only the notes would stop a lower-casing trigger at each row that 0.6.0 or another program had written.

**Cost.** With a yes, the further trials are spared. Without one, a batch with a respelt deletion may read the whole table, and one with a deletion that finds no row of its own reads the table's notes. Neither was timed.

**Test.** `TriggeredKeysTest`, of which seven new cases failed without the fix.

**What no design can know.** If a row's key was made of other columns and no note says who wrote it, nothing links it to a deletion with another key. Such a deletion may find no row, as in 0.6.0.
