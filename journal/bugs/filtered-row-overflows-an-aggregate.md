# An aggregate stopped at an overflow in a row that its FILTER left out

- **Found by** the check of SQL's values, a model.
- **How it showed.** `SUM(n * n) FILTER (WHERE n < 100)` stopped at a large `n`. Release 0.6.0 gave the right sum, since the product wrapped and was not counted.
- **Cause.** Arguments are computed in the step before the aggregate, for every row.
- **Fix.** `FilteredArguments` has a computed number worked out only if some aggregate counts the row. It keeps its type and its meaning, so state carries on and the fix reaches every plan version. A division by zero in such a row no longer stops either.
- **What it does not do.** An argument is still computed for every row if it or its filter may vary, as `RAND` does, or if it is no number.
- **Test.** `OverflowsTest.aRowThatAFilterLeavesOutStopsNothing`.
