# A Parquet file that was replaced in mid-read gave rows of both

**Found by** the independent check of the lake, a model, as a lead.

**How it showed.** Rows of the second file followed those of the first, with or without a restart.

**Cause.** The file was checked only as it was opened, and only by its length and its last 256 bytes, which files of one layout share.

**Fix.** `RowFile` looks at the file's version after each read of it, before it gives a row. If that has changed, and after a restart, it compares the last 256 KiB.

**Test.** `ReplacedParquetTest`, both of whose changed files pass unnoticed without the fix.

**What failed on the way.** Stopping at any new version would refuse a file that was touched or put back. A checksum of the whole would undo the reading of only some columns.

**Cost.** One more read for each file, and one more look for each row group. The comparison across a restart waits for feature level 6. Two files that agree in their length and in all those bytes, statistics included, are still taken for one.
