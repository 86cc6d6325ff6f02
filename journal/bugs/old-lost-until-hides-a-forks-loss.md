# An old `lost-until` hid a fork's loss

**Found by** the tester of the last fixes to SQL and connectors, a model.

**How it showed.** A fork inherited its parent's `lost-until=1`, and went on in a table that had lost a much later epoch.

**Cause.** Any `lost-until` turned `InheritedEpochs` off.

**Fix.** Only a value that differs from the ancestor's accepts a later loss.

**Test.** `RewindIT.aForkStopsJustIfItInheritsAnEpochThatItsTableHasLost`, as `excused`.

**Cost.** If the parent had `lost-until=1`, the fork needs 2, which also excuses the loss of its own epoch 2.
