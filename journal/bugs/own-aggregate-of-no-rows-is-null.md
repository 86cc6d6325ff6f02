# A user's aggregate of no rows was NULL in a subquery

**Found by** the tester of SQL, a model, with `own-aggregate-of-no-rows-is-null.sh`.

**How it showed.** An aggregate that counts gave NULL for a subquery with no rows, so `= 0` selected nothing.

**Cause.** `EmptyTotals.orEmpty`, like Calcite's rules, knew only what `COUNT` gives for no rows.

**Fix.** The planner asks the function for the value of an empty accumulator. If there is one, the plan gives it where the subquery has no rows. A function that gives NULL there, or throws as an average may, keeps its old plan.

**Test.** `AccumulatorsTest.aSubqueryWithNoRowsGivesAnEmptyOnesValue`. Seven of its eight cases failed before.

**Cost.** Such a subquery can have other operators or other results, and `upgrade` then refuses the script.
