# No script could write a required Iceberg column

**Found by** an independent tester, a model.

**How it showed.** The output was refused with "may be null, but the table requires it", even for a primary key.

**Cause.** Every field of a script's written record was nullable, since a deletion has only its key.

**Fix.** In plan version 3, a `NOT NULL` column of an Iceberg output is required. A deletion gives it a blank value, which nothing reads.

**Test.** `UpsertOutputsTest.aLakeGetsColumnsThatAreNotNullAsRequiredOnes`.

**Cost.** None. A new table gets required columns, as it does from Flink. Fields within a `ROW` stay optional.
