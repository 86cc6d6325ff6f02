# NaN in a partition blocked the table

The independent check of the lake found this, a model.

**How it showed.** The epoch committed, and the leader failed on it for ever.

**Cause.** Iceberg's JSON for a file has NaN or an infinity as text, and its parser takes only a number.

**Fix.** `PreparedFiles` turns the text back into a number. What nodes send is unchanged, so an epoch that waits from 0.5.0 is published.

**Test.** `IcebergTableTest.anyValueMayBeAPartition` has ten types. The two of floating point fail without the fix.

**Cost.** None.
