# An old `lost-until` hid a fork's loss

**Found by** the tester of the last fixes to SQL and connectors, a model.

**How it showed.** A fork inherited its parent's `lost-until=1`, and went on in a table that had lost a much later epoch.

**Cause.** Any `lost-until` turned `InheritedEpochs` off.

**What was left.** A fix that heeded only a changed value was undone with [the rest of its change](fork-stops-for-epochs-that-it-does-not-inherit.md). The inherited value also excused the fork's own first epochs, and a parent that had no epoch left in the table was passed over.

**Fix.** A fork drops the option, and [stores what its table must have](../going-back.md). `lost-until` excuses no epoch that was published under that same value, which also covers the forks of 0.6.0.

**Test.** `GoingBackModelTest`, half of whose pipelines start with such a URL.
