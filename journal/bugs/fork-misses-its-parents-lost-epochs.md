# A fork misses its parent's lost epochs

**Found by** the last landing's tester of SQL and connectors, a model. It is open.

**How it shows.** A fork replaces its parent in a table, which then loses the parent's last epoch in a failover. The fork goes on, where the parent would have stopped.

**Cause.** `ConnectorSink.refuseIfBehind` asks only about the fork's own publisher and deliveries.

**Why it is open.** It was found minutes before the last landing closed, and no fix was tried.

**Test.** The case `fork-misses-its-parents-lost-epochs.sh`, which is expected to fail.
