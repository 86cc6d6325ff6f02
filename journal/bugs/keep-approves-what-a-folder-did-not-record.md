# `keep` approves what a folder did not record

**Found by** a tester of the operator's tools, a model, with `keep-approves-what-a-folder-did-not-record.sh`.

**How it showed.** A fix began to read a folder's partition column, or a Parquet column of bytes as text. `replay --code` showed NULL or Base64 there, and `keep` approved that.

**Cause.** `UnrecordedNeeds` knew Kafka's and Iceberg's options, and not a folder's `partitions=headers` or `text=`.

**Fix.** A compiled script says which of those it asks for. If production's did not, the records decide. Ones with no headers can't be verified. A capture does not have a file's types, so a column is in doubt only if all of a file's recorded values are the Base64 of UTF-8.

**Tests.** `UnsoundTrialsIT.aPartitionThatWasNotRecordedIsNotNull` and `bytesThatWereRecordedAsBase64AreNotText`, which failed before. There was no time for ten runs. Unchanged scripts of both kinds that 0.5.0 had run replayed as identical. Nested columns were not run.

**Cost.** Two cases get "cannot verify" needlessly. One is a newly declared column of real text whose recorded values all look like Base64. The other is a partitioned table of 0.5.0, whose scripts say nothing, if the record's file is in no partition's folder.
