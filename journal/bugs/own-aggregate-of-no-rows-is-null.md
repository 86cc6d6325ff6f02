# A user's aggregate of no rows is NULL in a subquery (open)

**Found by** the tester of SQL, a model. The case is `faults/known/sql/own-aggregate-of-no-rows-is-null.sh`.

**How it shows.** An aggregate that counts gives NULL for a subquery with no rows, so `= 0` selects nothing.

**Cause.** `EmptyTotals.orEmpty` knows only what `COUNT` gives for no rows.

**No fix was tried,** since it was found minutes before the last changes for this release. The plan would need an expression for the value of an empty accumulator.
