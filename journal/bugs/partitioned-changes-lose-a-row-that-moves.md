# A partitioned change stream lost a row that had moved

**Found by** the tester of the fixes to change streams, a model.

**How it showed.** A row's deletion from its old folder was read after its creation in the new one, and deleted the key.

**Cause.** The fix that keeps each key's row took a partitioned folder's paths for the order of its changes. No release had that.

**Fix.** `Changelogs.acrossFolders` lets a deletion that follows a creation in the same folder take only that row.

**Test.** `ChangeStreamsTest.aKeysChangesMayLieInSeveralPartitions`.

**What failed on the way.** Adding the partition to the key would have kept old rows in an archive that is partitioned by the date of the change.

**Cost.** In such an archive, a key that is created again with no deletion between, and then deleted in that same folder, gets its earlier row back. Those changes look just like a move.
