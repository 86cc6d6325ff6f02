# A column was NULL or Base64 in every row

**Found.** The independent check with other programs' files, a model, found it with `misspelt-parquet-column-is-null.sh`, `partition-in-another-case-is-null.sh` and `unmarked-parquet-text-is-base64-in-java.sh`.

**Cause.** In each, something that was missing was taken for a value. A column that no file had was NULL, as for an old file. A partition's folder that was missing was NULL, as for Hive's default partition. And bytes with no mark of text were Base64 whatever read them, which only scripts had a cure for.

**Fix.** Planning reads footers, newest first, until it has seen every column and nested field that the script reads, and refuses one that is in none. A script stops at a row whose path lacks its partition's column. A Java `String` gets the text, and fails its record if the bytes are not UTF-8.
The last goes by the rules with which the input was planned, so a job that is under way does not change its keys half way.

**Test.** Four tests of `ForeignTablesIT` failed without the fixes. One of them used to expect NULL for a field that its only file lacked, and now has a second file with that field.

**Cost.** The first two pass by a refusal. A submission usually reads one more footer, and all of them if a column is rare or absent. A job that wants Base64 needs `bytes=`.
