# Two options were accepted and did nothing

The independent check of the lake found this, a model. This also covers `csv-rows-miss-their-partitions`.

**How it showed.** With `write.upsert.enabled` and no primary key, a table got two rows of a key. With `partition-by` and plain CSV, every row went to the folder for nulls.

**Cause.** Nothing read the first option. For the second, a header that was missing counted as null.

**Fix.** Both are refused, with the way to write them. Flink takes the key from the table. Here a script is compiled without its catalog, and only a plan that knows the key keeps a key's rows in order, so a key that the sink chose would let any row win. A record that has been staged as CSV or text has no typed columns left.

**Test.** `IcebergTableTest.aPropertyThatCannotBeHonouredIsRefusedAtOnce` and `RollingGuardsTest.recordsThatCannotNameAPartitionAreRefused` fail without the fix. `refusals.sql` has the script.

**Cost.** A running pipeline goes on as it was until its next upgrade.
