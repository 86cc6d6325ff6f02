# A rewrite copied a step that reads the clock or draws random values

**Found.** The independent check of SQL's queries, a model, found it with `subquery-on-proctime-lets-rows-through.sh` and `rollup-of-a-sample-does-not-add-up.sh`. A `NOT EXISTS` let banned rows through, and totals were not the sums of their parts.

**Cause.** The rewrites of subqueries and of grouping sets copy their input. The copies were pruned to different columns, and so each ran by itself.

**Fix.** Rows that are not `Repeatable` go beneath a `PlanStep.Shared`, which no rule or pruning passes, so all copies are equal and run once.

**Test.** Two cases of `SharedStepsTest`, which were written after the fix, and fail on 0.5.0.

**Cost.** Shared rows keep all of their columns, also those that nothing uses. Speed was not measured.
