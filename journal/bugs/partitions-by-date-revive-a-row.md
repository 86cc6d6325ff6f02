# A partitioned change stream brought back a deleted row, or lost a moved one

**Found by** a model, from reading the code, and the tester of SQL, a model, with `partitioned-join-loses-rows-that-move.sh`.

**How it showed.** A key that was created again and deleted in a later folder got its earlier row back. Two deletions in a row within one folder deleted the row that had moved to another.

**Cause.** `Changelogs.acrossFolders` guessed the order of folders from the shape of their changes. No release had that.

**Fix.** Debezium's changes say when they were sent, and the latest now counts. For changes with no time, only a deletion that is the key's first change in its folder reaches other folders.

**Test.** Seven more cases of `ChangeStreamsTest.aKeysChangesMayLieInSeveralPartitions`.

**What failed on the way.** `source.ts_ms` is only the fallback, since a snapshot's time can be later than that of a change which follows it. A tester, a model, found that a row which moved within a millisecond was lost, so ties now go as changes with no time do.

**Cost.** A deleted key keeps its last change in state. A repeated creation whose times were stripped still looks like a move, and counts as in Flink.
