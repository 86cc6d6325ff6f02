# A fork stopped for epochs that it does not inherit

**Found by** the tester of the last fixes to SQL and connectors, a model, with `fork-into-a-copy-of-the-database-stops.sh` and `fork-that-remakes-the-lost-epochs-stops.sh`. Commit 59b543787 caused it.

**How it showed.** A fork from epoch N stopped at a table that had all of its parent's epochs before N.

**Cause.** `InheritedEpochs` compared the table with the parent's last delivery.

**Fix.** It reads N from the fork's first epoch. If the parent has delivered N or later, it looks for the last epoch before N that had records for the output.

**Test.** `RewindIT.aForkStopsJustIfItInheritsAnEpochThatItsTableHasLost`, as `remade`. As `inherited`, it shows that a real loss still stops the fork.

**What is left,** from reading the code. If the parent has delivered N or later, a lost epoch before N that has since been collected goes unnoticed. If the fork's first epoch is collected before its first row, N is unknown, and the fork stops as it did before.

**Cost.** Where a table is behind, a read of the fork's manifest and of the snapshots of the epochs in between.
