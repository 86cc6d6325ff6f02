# A subquery of another type doubled rows

**Found by** an independent tester, a model.

**How it showed.** `n IN (SELECT s …)` over `'7'` and `'007'` gave its row twice, and so did `EXISTS` over dates and their spellings. `8 > ALL ('7', '10')` was true. `= SOME` and `USING` took `'5.5'` for 5.

**Cause.** Calcite's rules make a subquery distinct, or take its greatest value, before the cast that the comparison needs. The fix for text's fractions saw neither `SOME` nor `USING`.

**Fix.** In plan version 3, such a subquery goes by `SubqueryJoins`, which compares first and groups by the outer values. `SOME` and `ALL` are widened as `IN` is. `USING` and `NATURAL` are refused between text and an exact number, since they leave no place for a cast.

**Test.** Six cases in `queries.sql`, and one in `refusals.sql`.

**Cost.** Such a query has other operators in version 3, so its move is refused. Earlier versions keep the wrong answer, since no operator sees both of the doubled rows.
