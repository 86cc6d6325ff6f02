# A fork from below level 7 went on in a table that had lost rows

**Found by** the check of going back, a model. No release had it.

**How it showed.** Release 0.6.0 made a fork, which had yet to write when the cluster got the new code. Its table then failed over and lost an epoch of the parent's. The fork wrote on, where 0.6.0 would have stopped. So did a fork of that fork at level 7.

**Cause.** A fork's manifest now says what its table must have, and the leader's own look at the ancestors was deleted. But a manifest can say so only from level 7 on.

**Fix.** If an output's first records come in an epoch that says nothing, the leader works the same prerequisite out from the nearest ancestor that has written.

**Test.** `GoingBackModelTest.aForkFromBelowTheLevelOfAmendmentsStopsOnlyIfItsTableLacksAnEpoch`.
