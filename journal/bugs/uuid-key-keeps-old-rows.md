# Upserts by a UUID kept the old rows

The independent check of the lake found this, a model.

**How it showed.** After 90 updates and 10 deletions of 100 rows, the table had 190.

**Cause.** A file's bounds came from Parquet's footer, which sorts UUIDs unsigned. Iceberg's library compares them signed, and so passed over the file of deletions.

**Fix.** `TableFiles` gives no bounds for a UUID column. Signed bounds would have misled the engines that follow the specification. A new deletion has no bounds, so it also reaches the files of 0.5.0.

**Test.** `IcebergTableTest.aKeyOfAnyTypeReplacesItsRow` has eight types of key. Only the UUID fails without the fix.

**Cost.** A filter on a UUID can't skip files by their manifest. Deletions that 0.5.0 wrote are still passed over.
