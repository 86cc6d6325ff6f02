# A snapshot with no time hid a later row

- **Found by** a tester of earlier fixes, a model, with `snapshot-hides-a-later-row.sh`.
- **How it showed.** In a change stream that is partitioned by region, a key had changes in three folders, and its live row was missing.
- **Cause.** The operator let the snapshot's row displace a later one that had a time, and forgot the latter. The third folder then deleted the snapshot's row. [The fix for second snapshots](second-snapshot-loses-to-older-changes.md) left this gap.
- **Fix.** [The row now follows from each folder's first and last change](../order-of-changes-in-files.md).
- **Test.** `FolderChangesModelTest`, and a case of `ChangeStreamsTest.aKeysChangesMayLieInSeveralPartitions`.
