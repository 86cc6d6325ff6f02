# A join lost a result that stayed the same

Script: `queries/expiry-loses-rows-that-are-renewed.sh`.

**Found by** the independent check of queries, a model.

**How it showed.** With a time to live, orders of an active shop were no longer joined.

**Cause.** An aggregate, a deduplication or a keyed table renewed its own state and sent nothing, so the join's copy expired.

**Fix.** With a time to live they send the retraction and the row again, as Flink does. A `DISTINCT` of appended rows, as in `IN` and `EXISTS`, repeats its row instead, and the join takes that as a renewal. Retractions there would have barred tables that only take inserts.

**Test.** `StateTtlTest.aResultThatStaysTheSameStaysInAJoin`.

**What failed on the way.** Nothing.

**Cost.** More changes reach later operators and outputs. It was not measured.
