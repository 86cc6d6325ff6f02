# A backup expired while it waited for its restore

**Found by** the independent check in `upkeep/`, a model, as a lead from the code.

**How it showed.** The test reproduced it. A node that started on an old backup deleted a cancelled pipeline's last state within seconds, before anyone could fork it.

**Cause.** The housekeeper went by the time of day, whether or not the pipeline waited.

**Fix.** Nothing comes of age while a pipeline waits. `restore` gives an overdue pipeline that has ended a hold of an hour.

**Test.** `AwaitedRestoreTest.theLastStateOfAPipelineThatEndedLongAgoLastsUntilItCanBeForked`, seen to fail.

**What failed on the way.** Stopping the sweeps would have stopped `purge`. A respite with no end would have kept for ever the captures of ended pipelines, which `restore` passes over.

**Cost.** The leader of a waiting pipeline does not rest in its first week.

## Any wait

The week and the hour were thresholds that chose the answer. Now nothing ages for as long as a pipeline waits, and its leader rests meanwhile. `restore` names the ended pipelines that it passes over.
A restored one keeps its last state for a whole retention, by a hold that covers no capture and does not keep its name from being freed. No test lets a week pass.
