# A scalar subquery over updating rows stopped the pipeline

**Found by** the independent check of SQL's queries, a model, as a lead. A random query met it too.

**How it showed.** The pipeline failed with "has several rows" though the subquery was by a unique key.

**Cause.** A key's new row can overtake the retraction of its old one, and the aggregate failed at once.

**Fix.** `GroupAggregate.ofOneRow` keeps the oldest value, and fails only if there are still several rows after a minute, or at the end of input.

**Test.** Two cases in `queries.sql`. The first failed before the fix.

**What failed on the way.** A timer of event time would not do, since the watermark can rise between the two rows. An operator can't act at a barrier. A tester, a model, found that the minute could run out in an outage, so a timer that fires late now starts it again. Only that tester's script checks this.

**Cost.** A subquery that really has several updating rows gives its last sound value for a minute before it stops.

**Later.** That was a wrong answer, and [a check at the barrier](subquery-of-two-rows-gives-a-value.md) has replaced the minute.
