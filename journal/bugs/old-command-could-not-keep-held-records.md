# The command of 0.7.0 could not hand over held records

**Found by** an independent check of the fixes to upgrades after release 0.7.0, a model. No release had it.

**How it showed.** On new nodes at level 7, the old `upgrade --keep-state book` was refused while `book` held records, with the advice to add `--keep-state book`.

**Cause.** The leader looked for a mark that only the new command puts in its request.

**Fix.** The old command lists each operator that has state, and then each that is kept. So the leader also takes one that is listed twice for kept.

**Test.** `UpgradesTest.recordsThatWereHeldSinceTheClientLookedGoToNoOtherCode` failed on such a request before the fix.

**Cost.** None. An operator that had no state when the old command looked is still refused, and a second try passes.
