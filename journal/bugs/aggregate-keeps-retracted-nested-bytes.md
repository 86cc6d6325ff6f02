# An aggregate kept retracted bytes within a map

**Found by** the independent check of scripts, by a model.

**How it showed.** `ARRAY_AGG` and `FIRST_VALUE` of a `MAP<STRING, BYTES>` kept deleted rows.

**Cause.** `List.remove` compares nested arrays of bytes by identity.

**Fix.** Values are compared by `NestedValues.equal`.

**Test.** A case in `queries.sql`.

**Cost.** None.
