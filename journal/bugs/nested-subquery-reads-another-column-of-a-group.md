# A nested subquery read the wrong column of a group

**Found by** a random query of `PostgresJudgedTest`, once it drew subqueries in `HAVING`.

**How it showed.** A group was missing from the result. Where the two columns' types differed, the query was refused.

**Cause.** Calcite numbers the outer row's columns anew after a GROUP BY, but not within a further subquery.

**Fix.** `GroupedReferences` numbers the rest. A query at which Calcite's decorrelator throws now gets the general plan.

**Test.** Three lines of `subqueries.sql`, and the random queries.

**What failed on the way.** Nothing.

**Cost.** None is known.
