# Queries that Flink refuses gave wrong rows

**Found.** The independent check of SQL's queries, a model, found it with `range-of-a-month-is-a-millisecond.sh`, `join-of-two-kinds-of-time-loses-pairs.sh` and `filtered-versions-bring-back-an-old-one.sh`.

**Cause.** A count of months was taken for milliseconds. A local time was compared with an instant as a plain number. A filter on versions was refused only if the table updates.

**Fix.** Each is refused at its place, with another way to write it. A month has no fixed length, and outside UTC neither time's watermark bounds the other. In UTC the two types agree, so such a join still runs.

**Test.** Four cases in `refusals.sql` and one in `queries.sql`, written with the fix and then run on 0.5.0.

**Cost.** Such scripts must be rewritten.
