# An upgrade's new filter on an ended table had no effect in a subquery

**Found by** the tester of SQL, a model, with `upgrade-misses-a-subquerys-ended-table.sh`.

**How it showed.** The edit was taken, though the same edit of a join was refused.

**Cause.** `ScriptWiring` compared only the steps between the join and the DISTINCT before it.

**Fix.** It compares all steps back to the input.

**Test.** `ScriptUpgradeTest.aSubqueryNeedsConstantsThatHaveNotBeenRead`.

**What failed on the way.** Nothing.

**Cost.** None is known.
