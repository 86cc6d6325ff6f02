# A repair withheld deletions from a table that another pipeline once wrote

**Found by** the model that made [the fix which caused it](repair-deletes-a-row-that-two-pipelines-wrote.md), by reading.

**How it showed.** A table was emptied and given to a new pipeline. Each repair of that one left its deletions to the user, and exited with 3.

**Cause.** Any other publisher's checksum in `reprise_marks` counted as another writer, however old.

**Fix.** With its first rows, a publisher notes which transactions last wrote the others' checksums, by their `xmin`. Only a change since then counts. Rows that were there before show in the sum.

**Test.** `PostgresSinkTest.anEarlierPublisherCountsOnlyOnceItWritesAgain`, which failed without the fix.

**What failed on the way.** Nothing. Deleting the old checksums was considered, but it needs another right and races with their publisher.

**Cost.** One more small query for each transaction of an output with a key, which was not measured. After a logical dump and restore of such a table, `xmin` differs, and the deletions are left to the user again.
