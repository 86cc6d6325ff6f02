# A GROUP BY with 70 averages was refused

**Found by** the independent check of SQL's functions, a model, as a lead.

**How it showed.** The refusal spoke of a row of 141 columns.

**Cause.** All totals were fields of one record, and the JVM limits a constructor's parameters.

**Fix.** Totals that don't fit are divided among records within it.

**Test.** `ExpressionsTest.totalsMayBeMany`.

**What failed on the way.** A tester, a model, found that exact sums pushed 50 sums of 0.5.0 into such records, so that they could not be upgraded. Totals are now boxed before they are divided.

**Cost.** Those totals are boxed. Others are stored as they were.
