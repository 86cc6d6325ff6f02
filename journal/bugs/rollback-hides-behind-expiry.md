# A rollback of an Iceberg table passed once its snapshots had expired

**Found by** the model that wrote [the first fix](rolled-back-table-goes-unnoticed.md). The tester of SQL and connectors, a model, found the opposite fault.

**How it showed.** The output went on without the rolled-back epoch. And where an expiry cleared a snapshot's parent, as PyIceberg's source does, it stopped though nothing was lost.

**Cause.** An oldest snapshot that was later than the epoch's was guessed to descend from it if it had a parent, and not to if it had none.

**Fix.** `SnapshotLineage` follows the ancestors through the table's earlier metadata. Failing that, a file that the epoch's snapshot added proves it. The output then notes a later snapshot that is known to descend from its own, so the proof outlasts that metadata. With no evidence either way it stops, and names the property to remove for each answer.

**Test.** `IcebergTableTest`: `aRollbackShowsAfterItsSnapshotsHaveExpired` and `anExpiryMayClearTheIdOfAParent`, which fail without the fix, and `anEpochOutlastsItsSnapshotAndTheTablesEarlierMetadata`. PyIceberg itself was not run.

**What failed on the way.** A tag would keep the epoch's snapshot, but not those between.

**Cost.** A quiet output commits one property after each expiry. One that is stopped while its files are compacted, its snapshot expires, and 100 more commits are made, asks once.
