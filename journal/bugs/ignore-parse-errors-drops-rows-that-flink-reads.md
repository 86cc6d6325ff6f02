# Whole files were passed over as parse errors

Scripts: `functions/ignore-parse-errors-drops-rows-that-flink-reads.sh`, `functions/csv-table-stops-at-rows-that-flink-takes.sh`.

**Found by** the independent check of SQL's functions, a model.

**How it showed.** Files with a last separator, CR, UTF-16 or a JSON array gave no rows, or garbled ones.

**Cause.** The menders passed over all that the parser refused, and `CsvMender` counted cells by other rules than the parser's.

**Fix.** `CsvMender` counts as the parser does, and takes a last separator. Another encoding or layout is no fault of one row, so it stops the pipeline.

**Test.** `MendersTest`. It was written with the fix and uses the new signatures, so it was not run on the old code.

**What failed on the way.** Nothing.

**Cost.** Those files stop the pipeline, though Flink reads them. So does a single damaged line that looks like one of them.
