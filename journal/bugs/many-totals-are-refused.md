# A GROUP BY with 70 averages was refused

**Found by** the independent check of SQL's functions, a model, as a lead.

**How it showed.** The refusal spoke of a row of 141 columns.

**Cause.** All totals were fields of one record, and the JVM limits a constructor's parameters.

**Fix.** Totals that don't fit are divided among records within it.

**Test.** `ExpressionsTest.totalsMayBeMany`.

**What failed on the way.** Nothing.

**Cost.** Those totals are boxed. Others are stored as they were.
