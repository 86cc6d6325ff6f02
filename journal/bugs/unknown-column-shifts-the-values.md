# A column of the type unknown shifted the values

The independent check of the lake found this, a model.

**How it showed.** The payer was stored as the payee.

**Cause.** Iceberg leaves such a column out of the Parquet schema, while the rows kept a place for it.

**Fix.** `TableFiles.stored` gives the one schema that rows, keys and files all have. `submit` writes a trial file by it, which also refuses a codec such as `brotli`.

**Test.** `IcebergTableTest.aColumnOfNoTypeShiftsNoValue`. It fails without the fix.

**Cost.** None is known.
