# Subqueries lost conditions, and dropped or doubled rows

**Found.** The independent check of SQL's queries, a model, found it with `exists-beside-another-subquery-is-always-true.sh`, `in-of-two-columns-doubles-rows.sh`, `not-in-of-two-columns-drops-rows.sh`, `not-in-after-a-left-join-drops-rows.sh`, `nested-subquery-loses-its-condition.sh` and `not-exists-within-not-exists-keeps-every-row.sh`.

**Cause.** Every subquery went to Calcite's rules and its decorrelator, which give wrong plans for some shapes without saying so.

**Fix.** `PlainSubqueries` lists the shapes that still go to Calcite, so that their plans and state stay as they were. `SubqueryJoins` plans any other query by one general method: it answers each subquery for each distinct value of the outer columns, and joins each row with its answer.

**Test.** `PostgresJudgedTest` has PostgreSQL judge written and random queries. It was written after the fix, and 14 of its 28 cases fail on 0.5.0. In a longer run of 432 queries, 429 agreed. In the other three, an `IS NULL` of a NOT NULL column took an input out of the plan, so the test could not send its rows, and they were not judged. Empty results were not counted apart.

**Cost.** The general plan has more operators and state; its speed was not measured. A query outside the list that 0.5.0 answered rightly also gets the new plan, and can't keep its state. In the test kit, jars of 0.5.0 were upgraded half way through their input. The 23 Nexmark queries and 101 of the oracle's corpus kept their state. Of 81 written and random subqueries, 27 did, 51 were refused, and three could not be tried, since 0.5.0 had left out one of their inputs. None was accepted with wrong rows.

**Later.** Of 420 random queries with one subquery, 197 were refused at an upgrade, and 0.5.0 gave wrong rows for only 22 of those, on five sets of tables. So the list grew. A plan's only correlated subquery may now have any condition in its one WHERE, and may be a scalar one by key or with LIMIT, or a SOME or ALL of one column. As in Flink, such a scalar subquery stops at a repeated key that no outer row asks for.

A tester, a model, then found that this was too wide, though thousands of random queries had agreed. After an outer join, a condition that a NULL can pass lost the rows whose join column was NULL. Such a condition now goes to Calcite only if the outer rows come straight from a table. `subqueries.sql` has the case.
