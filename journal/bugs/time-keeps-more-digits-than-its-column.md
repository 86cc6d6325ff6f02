# A time kept more digits than its column has

- **Found by** a model, from reading the code.
- **How it showed.** Two values of a `TIMESTAMP(3)` printed alike, and were distinct.
- **Cause.** Only Avro and Parquet cut their times. Flink's JSON and CSV do not either.
- **Fix.** From plan version 2, `WireRecord` cuts the times of every format. A lookup asks PostgreSQL for the range of times that are cut to the question's. A primary key that would lose digits stops the pipeline, since two keys would merge.
- **Test.** `ReadTimesTest`, `PostgresFinderTest`, and three cases in `formats.sql`.
- **What failed on the way.** An earlier fix cut times in running scripts too, and was undone. A `jdbc` lookup by a cut time found nothing, and after an upgrade a number that was made from two times was no longer matched by its retraction.
- **Cost.** A move from plan version 1 is refused for state that holds such times, but not for a window that only goes by one.
