# A retracted number stayed in a sum or a variance

**Found by** a model, as a lead from reading the code.

**How it showed.** 1 + 1e20 - 1e20 + 2 was 2, and a sum stayed NaN once its NaN had been retracted.

**Cause.** Subtracting a double does not undo adding it.

**Fix.** `ExactSums` keeps unrounded sums, and counts NaNs and infinities. State from 0.5.0 starts it from the rounded total.

**Test.** A case in `queries.sql`, which failed before the fix.

**What failed on the way.** Nothing.

**Cost.** Such a row does arithmetic on `BigDecimal`, and its group keeps tens of bytes more. The speed was not measured. The last digit may differ from Flink's.
