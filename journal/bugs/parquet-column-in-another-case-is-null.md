# A Parquet column whose name differed in case was NULL

**Found by** the independent check of the field, a model, as a lead.

**How it showed.** A table that declared `id` read NULL from files that have `Id`, as it does in Flink.

**Cause.** A file may lack a column, and nothing looked for another spelling.

**Fix.** A folder is told which columns its script reads. `RowFile` stops at a file that has one of them only in another case, unless the script reads that too. Fields within a column [came later](parquet-field-in-another-case-is-null.md).

**Test.** `ReplacedParquetTest`, which was written with the fix. `reprise sql` gave NULL before it, and the message after.

**What failed on the way.** Nothing.

**Cost.** A job that lived with such NULLs now stops.
