# `repair` without `--code` could undo an upgrade

**Found by** the third landing's tester of the operator's tools, a model, as a lead from reading.

**How it showed.** A pipeline was upgraded to another jar and had committed no epoch since. `repair` with no `--code` put the last epoch's jar in its folder, which `upgrade --repair` goes on with. It was not run on a cluster.

**Cause.** `Repair.save` takes the jar that made the state, which is the newest one at all other times.

**Fix.** `repair` refuses with exit code 3, and asks for `--code`. Taking the new jar was set aside: it has made none of the state, and after a repair from epoch 1 nothing checks that it can read it. The cost is that option.

**Test.** `RepairTest.itDoesNotGuessTheJarAfterAnUpgradeThatHasYetToCommit`, which failed before the fix.
