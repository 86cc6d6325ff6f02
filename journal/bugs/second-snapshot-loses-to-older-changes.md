# A second snapshot lost to an earlier partition's older changes

- **Found by** a tester of earlier fixes, a model, with `second-snapshot-loses-to-older-changes.sh`.
- **How it showed.** In a folder for each day, day 2's snapshot with a `ts_ms` of 0 did not replace day 1's row.
- **Cause.** [An earlier fix](snapshot-row-that-moves-is-lost.md) put every such snapshot before all changes that have times.
- **Fix.** `Changelogs.acrossFolders` notes whether a key's oldest change updates or deletes a row that it has not seen. If so, the snapshot is that row. Otherwise it is a new one, and counts until its own folder changes it.
- **Test.** Six more cases of `ChangeStreamsTest.aKeysChangesMayLieInSeveralPartitions`, of which three failed before.
- **Cost.** Such a key keeps one more flag. With no time, the order is still inferred: a new snapshot loses if the key's history began with an update or a deletion.
- **What it left.** `second-snapshot-loses-to-an-older-update.sh` showed that for an update, until [the old row was compared with the snapshot](../order-of-changes-in-files.md).
