# An old `lost-until` hid a fork's loss

**Found by** the tester of the last fixes to SQL and connectors, a model.

**How it showed.** A fork inherited its parent's `lost-until=1`, and went on in a table that had lost a much later epoch.

**Cause.** Any `lost-until` turned `InheritedEpochs` off.

**Open.** A fix that heeded only a changed value was undone with [the rest of its change](fork-stops-for-epochs-that-it-does-not-inherit.md). The last tester showed two more gaps, for which no fix was tried.
The inherited value also [excuses the fork's own first epochs](../../faults/known/tables/inherited-lost-until-excuses-a-forks-own-epochs.sh), so a fork should drop it. And a parent that [has no epoch left in the table](../../faults/known/tables/second-fork-misses-the-loss-of-the-first.sh) is passed over.
