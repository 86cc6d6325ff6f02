# Avro gave timestamps more digits than their columns have

**Found by** the tester of SQL and connectors, a model.

**How it showed.** Avro's microseconds in a `TIMESTAMP(3)` column gave one millisecond two groups.

**Cause.** The format did not cut a timestamp to its column, and casts trust the type.

**Fix.** Avro and Parquet cut it.

**Test.** The Avro case of `SqlIT`.

**What failed on the way.** Cutting in every format failed the comparison with Flink, whose JSON and CSV keep the digits. It would also have made a change stream's retractions miss the rows from before an upgrade. So the other inputs still keep them.

**Cost.** None.
