# Maintenance stops a running Iceberg output

**Found by** a tester of SQL and connectors, a model, from an earlier tester's lead.

**How it showed.** The table kept two metadata files. A compaction, an expiry and two more commits within one roll stopped the output with "can't tell".

**Cause,** as the tester read it. `EpochNote.readAndKeep` runs only once a roll. The stop came with 15f33b3fc, a fix of this round.

**Mended in part.** `SnapshotLineage` read only the files of metadata that the table still lists. It now goes on through those that they list, back to the output's last commit. So a table that deletes no metadata, which is Iceberg's default, never stops the output. `metadataThatTheTableNoLongerListsShowsWhetherItHasAnEpoch` shows that, with and without a rollback.

**Still open** if those files are deleted, as in a table that Reprise made. Take two histories, in one of which the table was rolled back before the compaction. Both end with the same properties, and with snapshots whose parents are unknown and whose files are all new. Only the rows differ, and other writers may have changed those. A tag on the output's snapshot would keep it in both histories, and would not keep the snapshots that lead from it to the present one. Going on would lose rows in silence, so the output stops and says how to answer.

**Test.** `IcebergTableTest.anEpochShouldBeKnownAfterMaintenanceThatLeavesNoTraceOfIt`, whose inner assertion is expected to fail.
