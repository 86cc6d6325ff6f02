# SPLIT made a row of an empty text

**Found by** the independent check of scripts, by a model.

**How it showed.** `UNNEST(SPLIT(tags, ','))` added a row for each record with no tags.

**Cause.** Java's `split` gives one empty text, where Flink gives none.

**Fix.** An empty text gives an empty array.

**Test.** A case in `queries.sql`.

**Cost.** An updating flow that was given such a row before its upgrade never retracts it.
