# Maintenance stops a running Iceberg output

**Found by** a tester of SQL and connectors, a model, from an earlier tester's lead.

**How it showed.** The table kept two metadata files. A compaction, an expiry and two more commits within one roll stopped the output with "can't tell".

**Cause,** as the tester read it. `EpochNote.readAndKeep` runs only once a roll. The stop came with 15f33b3fc, a fix of this round.

**Still open.** It was found minutes before the last landing. Neither a fix nor undoing that commit was tried. Undoing it would let a rollback lose rows in silence, which is worse than a stop.

**Test.** `IcebergTableTest.anEpochShouldBeKnownAfterMaintenanceThatLeavesNoTraceOfIt`, whose inner assertion is expected to fail.
