# A fork stopped for epochs that it does not inherit

**Found by** the tester of the last fixes to SQL and connectors, a model, with `fork-into-a-copy-of-the-database-stops.sh` and `fork-that-remakes-the-lost-epochs-stops.sh`. Commit 59b543787 caused it.

**How it showed.** A fork from epoch N stopped at a table that had all of its parent's epochs before N.

**Cause.** `InheritedEpochs` compared the table with the parent's last delivery.

**What was tried, and undone.** Commit 7b0fb8f0 looked for the parent's last epoch before N that had records for the output. The next tester showed three silent losses: behind a gap in the captures, behind an expired epoch, and in a fork of a fork.

**Fix.** `ForkPrerequisites` looks for the same epoch, once, as the fork is made. An epoch that has expired or been collected now counts as one with records, and so does a fork's first, which its table notes even if it is empty.

**Test.** `GoingBackModelTest.aForkStopsOnlyIfItsTableLacksAnEpochThatItDoesNotRunAgain`.
