# A time keeps more digits than its column has

**Found by** a model, from reading the code.

**How it showed.** Two values of a `TIMESTAMP(3)` print alike, and are distinct.

**Cause.** Only Avro and Parquet cut their times. Flink's JSON and CSV do not either.

**Fix.** None: it is open.

**Test.** A case in `formats.sql` holds today's answer, and says that it is a known issue.

**What failed on the way.** Every time was cut as it was read, and an upgrade asked for a setting wherever a time had to equal an earlier one. A tester, a model, then found two silent wrong answers. A `jdbc` lookup by a cut time found nothing, since the server compares the whole value. After an upgrade, a number that was made from two times was no longer matched by its retraction. Mending those meant refusing plain scripts that Flink and 0.5.0 answer rightly, which is worse than the bug, so the fix was undone.

**Cost.** None.

It was weighed again, and no second attempt was made. Cutting only where times are grouped or compared would spare the lookup, but would still change the keys in the state of running scripts.
