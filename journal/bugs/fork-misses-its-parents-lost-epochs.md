# A fork missed its parent's lost epochs

**Found by** the last landing's tester of SQL and connectors, a model.

**How it showed.** A fork replaced its parent in a table, which then lost the parent's last epoch in a failover. The fork went on, where the parent would have stopped.

**Cause.** `ConnectorSink.refuseIfBehind` asks only about the fork's own publisher and deliveries.

**Fix.** Before a fork's first write, `InheritedEpochs` compares the place with the deliveries of its nearest ancestor that wrote there. `lost-until=1` accepts the loss. The parent's own number would have excused later losses of the fork too.

**Test.** `RewindIT.aForkStopsAtATableThatHasLostItsParentsLastEpoch`, which fails without the fix.

**What is left.** A table with none of the parent's epochs is taken for one that was made again, as people do before a fork from the start. Nothing can be compared once the parent has left the store, or if the fork renames the output or inherits a `lost-until`.

**Cost.** One read of each ancestor's manifest. A fork into a table that was rolled back on purpose needs `lost-until=1`.
