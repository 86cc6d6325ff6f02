# Filters deleted each other's rows

**Found by** an independent tester, a model, in the fixes for rows from before a script's start.

**How it showed.** Two INSERTs with opposite filters copied one change stream to one table. A row that an update took from the second filter to the first was lost. Release 0.7.0 lost it only if the script had seen it, and the fixes made it lose earlier rows too. They also let a filter that was in doubt delete another INSERT's row, if the table was declared twice, or if the filter fed a second table.

**Cause.** A filter of upserts deletes when the new row comes, since only that says whether the key stays. The source sends that row to the later filter last, so its deletion had the highest reading position. And whether an INSERT was alone went by its declaration, and by a shared filter's first output.

**Fix.** From plan version 3, such filters take retractions. The old row is read before the new one, so its deletion loses. `Rivals` also compares tables by their places, and asks each output of a shared filter.

**Options.** A row could beat a deletion from the same source record in the contest of keys. But that would change every pipeline's outputs, and how repairs choose.

**Tests.** In `EarlierRowsTest`, `filtersThatShareATableDeleteByTheOldRow` and `aFilterInDoubtSparesAnotherInsertsRow`. A test pipeline holds no contest, so the first checks only which row deletes.

**Cost.** In such a script, each update is a deletion and a new row. An upgrade that adds the second INSERT, or moves the script to version 3, must drop its filters' operators. A filter in doubt [now asks](filter-in-doubt-guessed.md).
