# A scalar subquery of two rows gave a value

**Found by** a model that listed what the earlier fix had left open, with `subquery-of-two-rows-gives-a-value.sh`.

**How it showed.** Rows were published with the oldest row's value for a minute, before the pipeline stopped.

**Cause.** [An earlier fix](scalar-subquery-stops-at-an-update.md) waited by the clock for a retraction that might be in flight. No release had that.

**Fix.** Nothing of an epoch is in flight once its barriers are aligned. A key with several rows now sets a timer, and `KeyedTask.checkSettled` fails if one is still set then, so the epoch never commits. Trials check the same, and so does the test kit when its tasks come to rest. A node of 0.5.0 has no such check, so there the script stops at the second row, as that release's scripts do.

**Test.** `ChangeStreamsTest.aScalarSubqueryMayHaveSeveralRowsOnlyWhileChangesAreInFlight`, which failed before, and `SqlIT.aSubqueryOfSeveralRowsGivesNoValue`, which was not run without the fix.

**What was rejected, on paper.** Waiting only where the plan proves a unique key would stop on keys that are unique but not declared. Retracting the results meanwhile would empty an output before the stop.

**What failed on the way.** The first check looked for a timer at any time, and took the one that expiry sets for the end of input.

**Cost.** If the input itself adds one row before it deletes the other, the pipeline stops only when a barrier falls between the two. Printed rows wait for no commit, so they can still show the value until that epoch ends. The first form of the test in `SqlIT` failed for that, and it now writes to a folder.
