# Change capture lost the changes of a table that was attached to a parent

**Found by** the independent check of Kafka, PostgreSQL and the lake (`outside`), by a model.

**How it showed.** Under `publish_via_partition_root`, the changes after `ATTACH PARTITION` never came, and the slot moved on.

**Cause.** They bear the parent's id, so the input took them for another table's.

**Fix.** The server describes the partition itself just before the first such change. So the input stops if its table's description is followed by another table's change. A look at the catalog would have missed an attach and a detach between two looks, as while the pipeline is stopped.

**Test.** `TableWatchTest.changesThatBoreAParentsNameStopTheInputEvenAfterADetach`, on PostgreSQL 15.

**Cost.** The table must be read anew, since nothing tells its changes from its siblings'.
