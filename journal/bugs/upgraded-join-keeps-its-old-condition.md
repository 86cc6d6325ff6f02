# An upgraded join kept its old condition

**Found by** the independent check in the folder `scripts` after release 0.7.0, a model.

**How it showed.** `ON ... AND d.region = 'north'` became `'south'`. The upgrade was accepted, and later orders were still joined with the north's depots.

**Cause.** The planner moves a term that uses one side beneath the join. There it looked like any filter on appended rows, which may change freely.

**Fix.** For an operator that keeps rows with no bound in event time, the upgrade compares all the steps on the way to it, and the code of the user's functions among them.
The steps come from the outline in each jar. The plan was to compare `Meaning.whole`, but a jar of 0.7.0 stores no digest of filters on appended rows, and running pipelines have just such jars.

**Test.** `RandomEditsTest.anEditOfAJoinIsRefusedOrGivesLaterRowsTheNewCondition` failed 11 of 16 seeds before the fix. It also holds that an added INSERT on the same table is still accepted.

**Cost.** A new alias in a view that such a join shares with another query may now ask, since the steps are compared as text. Joins that are bounded in event time still take a new filter from the upgrade on.
