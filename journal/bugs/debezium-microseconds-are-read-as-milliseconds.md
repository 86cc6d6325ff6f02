# An Avro table read Debezium's microseconds as milliseconds

- **Found by** a tester of SQL, a model. No release had it.
- **How it showed.** A `MicroTimestamp` of 2027 in a `TIMESTAMP(3)` column had the year 58970.
- **Cause.** [The fix that takes plain counts](avro-table-is-too-strict.md) took any number with no logical type for one, though Debezium gives its unit in `connect.name`.
- **Fix.** `AvroDefaults.meant` leaves a number that has either as it is. The tester also saw that such a field in a `BIGINT` column stopped with advice for Java. A table now reads its count.
- **Test.** `SqlIT.anAvroTableHeedsDebeziumsUnitsAndReadsATimeAsItsCount`, which was written with the fix and not run without it.
- **What failed on the way.** Nothing.
- **Cost.** None.
