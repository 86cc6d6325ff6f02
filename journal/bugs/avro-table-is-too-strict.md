# An Avro table stopped at values that it could read or did not need

Scripts: `functions/avro-table-stops-at-times-that-flink-reads.sh`, `functions/avro-table-stops-at-a-column-that-no-query-uses.sh`.

**Found by** the independent check of functions, a model.

**How it showed.** A plain `long` for a timestamp, or a bad value in an unused column, stopped the pipeline.

**Cause.** The wire record had every column, and each time had one logical type.

**Fix.** Where values come with their schema, the record has only the fields in use. `ofTable` has the decoder take counts, and either kind of timestamp. A plain count for a `TIMESTAMP(6)` has no known unit, and still stops.

**Test.** `SqlIT.anAvroTableReadsOnlyWhatItUsesAndTakesCountsForTimes`.

**What failed on the way.** Nothing.

**Cost.** None.
