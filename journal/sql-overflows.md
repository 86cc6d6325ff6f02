# Overflows in SQL

**Problem.** Scripts wrapped whole numbers around and made NULL of large decimals, as Flink does. That is a wrong answer with no word.

**Options.**

| Option | Why not |
|---|---|
| Widen `SUM` and arithmetic, as PostgreSQL does for sums | Results would no longer have Flink's types, so `INSERT`s that run there would be refused. `BIGINT` would still overflow. |
| `Math.addExact` on the running sum | It stops right answers: an average of large numbers, a pane whose window is in range, and a sum between a retraction and its insertion. |
| Keep every sum as a `BigDecimal` | A window could no longer add to its totals in place. |

**Choice.** Only a result is checked.

- The generated code has a guard such as `new OverflowGuard("INT at line 3, column 8")`, which stops. Release 0.7.0 gave plan version 1 a silent one, [which was a mistake](bugs/first-plan-version-keeps-wrong-answers.md).
- A sum that may wrap its `long` counts the carries in a second `long`. Such counts add up when panes merge, and start at 0 for the state of plan version 1, so that state carries on. A sum that had already wrapped stays wrong.
- `GROUP BY` gives a result after each retraction. While its sum is out of range it shows the last value that was in range, and sets the timer that a subquery with several rows sets. A barrier follows whole updates, so a timer that is still set there is a real overflow. If the next step casts the sum in every row, as for an output's column, the range is that of the cast.
- A value that is cast only to be sought, in a map or a lookup, is NULL if it does not fit, since nothing can equal it.

**What it does not do.** Any other expression over a changing sum, such as `SUM(n) * 100` or a cast after `HAVING`, sees the sum between a retraction and its insertion, and stops if that value does not fit. A division by such a sum has always stopped at a passing zero. Deferring those would need state in steps that have none.

**Wrong guess.** Calcite was suspected of folding constants by its own rules. Its simplifier is off and casts of literals are kept as calls, so none of the cases in `overflows.sql` was folded.
