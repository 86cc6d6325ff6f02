# Change capture published half a transaction

**Found by** the check of what the known issues left out, by a model.

**How it showed.** A total that was always 100 or 101 in the source was published as 0. A scalar subquery stopped its pipeline over two rows that no committed state had.

**Cause.** A barrier could fall between any two changes.

**Fix.** A reader says when it is within a transaction, and its task's barrier then waits. A read that begins within one ends with it, or a steady stream would never let a barrier pass. A transaction is begun only once it is whole in the queue, unless it is larger, so that a server which goes away seldom holds up the pipeline's other inputs.

**Test.** `ChangeSourceTest.aBarrierCanPassAfterEachTransactionThatAReadHasCutAndWithinNone`.

**Cost.** A long transaction lengthens its epoch.
