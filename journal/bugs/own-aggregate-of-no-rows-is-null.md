# A user's aggregate of no rows was NULL in a subquery

- **Found by** the tester of SQL, a model.
- **How it showed.** An aggregate that counts gave NULL for a subquery with no rows, so `= 0` selected nothing.
- **Cause.** The rewrites of subqueries know only what `COUNT` gives for no rows.
- **Fix.** From plan version 2, `OwnTotals` puts a `COUNT(*)` beside the aggregate, and chooses the empty accumulator's value where that is 0. It does so before any other rewrite, so all three ways of making joins get it right without knowing of it. If that value throws, as an average's may, it is NULL.
- **Test.** `AccumulatorsTest` compares eleven subqueries with their built-in twins.
- **What failed on the way.** Commit 8e7150630 sent correlated subqueries to `OuterValues`, which needs `retract` if the outer rows update, and changed the stored rows of running joins. It was undone. The first version of this fix needed `retract` too, as Calcite joins beneath a total that has one projection above it, so a second one keeps that rule away.
- **Why plan version 1 keeps the bug.** A function that never gives NULL needs no count, but its fix would still change the rows that later operators and outputs have stored.
