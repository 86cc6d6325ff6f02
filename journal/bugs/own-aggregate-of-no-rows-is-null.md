# A user's aggregate of no rows is NULL in a subquery (open)

**Found by** the tester of SQL, a model. The case is `faults/known/sql/own-aggregate-of-no-rows-is-null.sh`.

**How it shows.** An aggregate that counts gives NULL for a subquery with no rows, so `= 0` selects nothing.

**Cause.** `EmptyTotals.orEmpty` knows only what `COUNT` gives for no rows.

**A fix was tried, and undone.** In commit 8e7150630 the plan gave the value of an empty accumulator where the subquery had no rows. That broke scripts which 0.5.0 answers rightly:

- A correlated subquery left Calcite's rules for `OuterValues`, which joins the outer rows in beneath the total. If those rows update, a function with no `retract` was refused, as a tester, a model, found. `upgrade` refused the other operators too.
- An uncorrelated subquery got one more column, to tell no rows from a NULL total. That changed a join's stored rows, so `upgrade` refused an unchanged script of 0.5.0.

`AccumulatorsTest.aSubqueryOverAppendedRowsNeedsNoRetractThoughItsOuterRowsUpdate` has the query that was refused.

**What a fix needs.** It must keep the joins as they are, and put the value in after them. That is enough for a function that never gives NULL, and was not tried. Any other needs the extra column, and so a migration of the join's rows.
