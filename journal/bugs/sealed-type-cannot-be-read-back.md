# A sealed type could not be read back from a table

The independent check of the lake found this, a model.

**How it showed.** The reader stopped at a string where it wanted an object.

**Cause.** Iceberg has no type for JSON, and `RowLines` quoted the text.

**Fix.** `RowLines` is given the columns of the type that reads, and passes text on as JSON where that type has no other form. That also reads the tables of 0.5.0. It first checks that the text is one value, which it did not do for Parquet's JSON columns.

**Test.** `RowLinesTest`. It needs the new constructor, so it was not run without the fix.

**Cost.** Such a column is parsed twice. This was not measured.
