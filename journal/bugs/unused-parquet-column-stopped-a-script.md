# An unused Parquet column stopped a script

**Found by** an independent tester, a model, in the fix for [misread files](foreign-files-were-misread.md). It was never released.

**How it showed.** Text in Latin-1, or a time of 1899 in Spark's legacy calendar, stopped a script that did not even declare the column.

**Cause.** The reader threw as it assembled the row, and a script's input reads every column.

**Fix.** The reader hands on a `BadValue`, which the row's line has as an object that says what is wrong. No reader of a scalar takes that, so only a record whose field is used fails. A column of `BYTES` gets the text's bytes. We did not write NULL for unused columns, since a replay of a fix that reads one would then be silently wrong. That marker [had faults of its own](parquet-json-and-maps-were-refused-or-misread.md).

**Test.** The two of `ForeignTablesIT` whose names have `StopsOnlyAQuery`.

**Cost.** One check of each value's class, which was not timed.
