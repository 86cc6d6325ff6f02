# A lost rewind goes unnoticed

**Found by** the last landing's tester of SQL and connectors, a model. It is open.

**How it shows.** A step back deletes a wrong row, and PostgreSQL then fails over to a standby that lacks the deletion. The row is back, and the output goes on. A rollback in Iceberg does the same. Release 0.5.0 never deleted that row at all.

**Cause.** A rewind has its own publisher, and `ConnectorSink.refuseIfBehind` compares only the pipeline's last epoch.

**Why it is open.** It was found minutes before the last landing closed, and no fix was written. Two were worked out from the code, and each was too large to land unchecked:

- Keep the `OpenRewind` note, with the rewind's epoch, until the place has a later epoch of the pipeline. That is a new stored form, and it would miss Iceberg, whose `EpochNote` for a rewind outlasts a rollback on purpose.
- Have `EpochDelivery` give the place the first epoch after a step back, even if it is empty. The usual check would then cover both. This is the better one, but it changes the leader's publishing, and so belongs in the simulation first.

**Test.** The case `lost-rewind-goes-unnoticed.sh`, which is expected to fail.
