# A row that a repair added could not be traced

**Found by** the model that made [repaired rows traceable](repaired-row-cannot-be-traced.md), by reading.

**How it showed.** The bug had dropped a record. `trace` of the row that the repair wrote for it exited with 3.

**Cause.** Only the id of a replaced line was kept, and there was none.

**Fix.** A trial carries production's event along with each record and line that only the fix has, through any operators. The correction names it as `event`, and the upgrade stores that id.

**Test.** `RepairsIT.anAddedRowIsTracedToTheEventThatProductionDropped`. It was written with the fix. The script is what failed without it.

**What failed on the way.** A row from a timer that production never fired, or from behind an operator that the fix adds, still gets only its correction's name. The first has no event in production. The second was not tried, as it would change how a trial cuts its batches.

**Cost.** A byte or so for each passage of a trial, and 8 bytes for each changed line and each key.
