# Deletions of earlier rows never reached a keyed output

**Found by** the independent check of scripts, by a model. The cases were `filtered-copy-drops-deletions-of-earlier-rows.sh`, `folder-of-changes-drops-deletions-of-earlier-rows.sh` and `topic-read-from-the-middle-loses-deletions.sh`.

**How it showed.** A table was loaded from a dump, and a script applied the later changes to it. Updates and insertions arrived, so it looked live, but deleted rows stayed for ever. So did rows that stopped passing a filter, or that got another key.

**Cause.** Three operators took "my state lacks this key" for "the output lacks it". That is false after a late start and after an expiry.

**Fix.** Each now gives such a retraction with a weight of its own (`Weighted.UNSEEN_OLD` and `UNSEEN_DELETED`). `UnseenNeeds` finds the outputs with a key to which only filters, projections and unions lead, and every other consumer leaves these rows out, so no total loses a row that it never had.
In plan version 3 an update also brings its old row, so a filter deletes a key just if that row had passed.

**What was rejected.**

| Option | Why not |
|---|---|
| A deletion for every row that fails the filter and has no state | Two INSERTs or pipelines that divide a table by their filters would delete each other's rows. That is done only if the change lacks its old row, or state may have expired, and the script has no other INSERT into the table. |
| A plain retraction for an unseen row | A repeated deletion would then take back another key's equal row. The mark lets `Changelogs.upserts` pass it on only if its own key has no live row. |
| Old rows in every plan version | They are further records between operators, so tests that were kept with 0.7.0 would differ. |

**Test.** `EarlierRowsTest` loads an output with the first half of a random history, and gives a script the rest. Of its 47 scripts, 38 failed before the fix.

**Cost.** More tombstones. In plan version 3 an update is two records on its way to a filter or to an operator that keeps each key's row. A filter of an inexact stream keeps the keys that fail too, as version 1 does.

**Left.** If a folder's files are read out of order, only the first change that is read of a key brings its old row. A join or a total can't place the deletion of a row that it never had.
