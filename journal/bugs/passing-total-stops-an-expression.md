# A passing total stopped an expression

**Found by** the independent check of the known issues, by a model.

**How it showed.** `SUM(n) * 100` or `100 / SUM(n)` over updating rows stopped at the value that the sum had between a retraction and its insertion.

**Cause.** The step after a `GROUP BY` has no state, so it can't wait for the next value.

**Fix.** The `GROUP BY` tries that step's arithmetic itself. While it fails, the group has no row and its timer is set, so a failure that lasts until the barrier stops the script. A group that goes meanwhile is deleted by its key.

**Test.** `PassingTotalsTest`.

**Cost.** That arithmetic is computed up to five times for each change. A real division by zero over updating rows now names its query, where it named its record.

**Left.** [An expression behind a join](../../faults/known/sql/division-by-a-joined-sum-stops.sh) still sees the passing value. Deferring any step's failure would need an operator beside each step, keyed by the row that failed.
