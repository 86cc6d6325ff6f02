# A top row within HAVING was refused

**Found by** the random queries that PostgreSQL judges, five of 5,150. The case was `top-row-within-having-is-refused.sh`.

**How it showed.** "Window expressions are not permitted in the HAVING clause", for a `ROW_NUMBER` that belonged to a subquery.

**Cause.** Calcite's search for `OVER` does not stop at a subquery.

**Fix.** `QueryValidator.validateHavingClause` does.

**Test.** Three queries in `subqueries.sql`, and three in `refusals.sql` for the checks that must stay. Only the case was run without the fix.

**Cost.** None is known.
