# GREATEST passed over a NaN

**Found by** the independent check of SQL's functions, a model, as a lead.

**How it showed.** `GREATEST(NaN, 1)` was 1, and `GREATEST(1, NaN)` was NaN.

**Cause.** Calcite makes it a CASE of plain comparisons, which are false for NaN.

**Fix.** That CASE compares by `TotalOrder`, which has the plain comparison's name, so that running scripts keep their state.

**Test.** A case in `queries.sql`, which failed before the fix.

**What failed on the way.** Nothing.

**Cost.** A row with such a NaN that 0.5.0 added is not matched by its retraction after an upgrade.
