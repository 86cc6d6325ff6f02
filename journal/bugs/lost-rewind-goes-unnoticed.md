# A lost rewind goes unnoticed

**Found by** the last landing's tester of SQL and connectors, a model. It is open.

**How it shows.** A step back deletes a wrong row, and PostgreSQL then fails over to a standby that lacks the deletion. The row is back, and the output goes on. A rollback in Iceberg does the same. Release 0.5.0 never deleted that row at all.

**Cause.** A rewind has its own publisher, and `ConnectorSink.refuseIfBehind` compares only the pipeline's last epoch.

**Why it is open.** It was found minutes before the last landing closed, and no fix was tried.

**Test.** The case `lost-rewind-goes-unnoticed.sh`, which is expected to fail.
