# A folder's marker stopped a Parquet table

**Found by** the independent check of `public/`, by a model.

**How it showed.** An empty `NAME_$folder$` stopped the input with "it is not a Parquet file", and no name.

**Cause.** It was taken for a file of rows.

**Fix.** A marker has no rows, and is no partition of a followed folder. A bounded folder still lists it, since stored ranges count their files. A format's error names its file.

**Test.** `BucketInputTest`.
