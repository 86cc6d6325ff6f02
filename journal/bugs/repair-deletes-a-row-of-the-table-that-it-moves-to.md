# A repair deleted a row of the table that it moved to

**Found by** a tester of the operator's tools, a model.

**How it showed.** `repair --apply --out` moved an output to a table that had rows, deleted one of those, and exited with 0.

**Cause.** The repair went by production's places, and the upgrade ignored that its own new place held records.

**Fix.** The upgrade leaves those deletions to the user for any place that held records.

**Test.** `RepairsIT.nothingIsDeletedFromAFilledTableThatTheRepairMovesTo`. It was written with the fix. The tester's script is what failed without it.

**What failed on the way.** Nothing.

**Cost.** None.
