# A purged pipeline kept its replication slot

**Found by** a model that read the manual of 0.7.0 for caveats.

**How it showed.** After `cancel` and `purge --all`, the slot still kept the database's log, and nothing named it any more.

**Cause.** `cancel` leaves it for a fork, and no later step looked at it.

**Fix.** Before the last state goes, `purge --all` has a node drop the slot (`InputRelease`). A name is no proof that a slot is still the pipeline's, so it stays if another pipeline in the store has it, if it is in use, or if it lies beyond the last cursor, as one that was made again does. The command then prints how to drop it.

**What was not chosen.** Dropping by name, since it could take the slot of another program whose user had followed `cancel`'s advice. State that expires by itself [was mended later](expired-pipeline-kept-its-slot.md).

**Test.** `PostgresIT.aPurgeDropsASlotThatNobodyElseHasMadeOrNeeds`.

**Cost.** One more method of `Connector`, which has a default.
