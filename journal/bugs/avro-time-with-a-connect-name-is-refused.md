# An Avro table refused Kafka Connect's own times

- **Found by** a tester of earlier fixes, a model, with `avro-time-with-a-connect-name-is-refused.sh`.
- **How it showed.** A `long` named `org.apache.kafka.connect.data.Timestamp`, with no logical type, was refused for a `TIMESTAMP(3)`, as in 0.5.0.
- **Cause.** [The fix for Debezium's units](debezium-microseconds-are-read-as-milliseconds.md) took no number with a `connect.name` for a plain count.
- **Fix.** `ForeignUnits.isPlainCount` knows Connect's `Date`, `Time` and `Timestamp`.
- **Test.** One more column in `SqlIT.anAvroTableHeedsDebeziumsUnitsAndReadsATimeAsItsCount`, which fails without the fix.
- **Cost.** None.
