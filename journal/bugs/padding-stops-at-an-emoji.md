# Padding stopped a script at an emoji

**Found by** the independent check of scripts, by a model.

**How it showed.** `RPAD`, `LPAD` and `OVERLAY` stopped a script if their cut fell within an emoji.

**Cause.** They count UTF-16 units, as Flink does, and gave half a pair.

**Fix.** Such a half becomes a question mark, as in Flink.

**Test.** A case in `queries.sql`.

**Cost.** One more copy of each result.
