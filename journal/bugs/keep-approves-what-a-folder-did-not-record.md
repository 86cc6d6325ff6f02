# `keep` approves what a folder did not record

**Found by** a tester of the operator's tools, a model.

**How it showed.** If a fix newly reads a folder's partition column, or a Parquet column of bytes as text, `replay --code` shows NULL or Base64 there, and `keep` approves that. Check such a fix with a real run.

**Cause,** from reading the code. `UnrecordedNeeds` knows Kafka's and Iceberg's options, and not a folder's `partitions=headers` or `text=`.

**Still open.** No fix was tried. It was found minutes before the last landing, too late to try a stricter check for false refusals.

**Test.** `faults/known/trials/keep-approves-what-a-folder-did-not-record.sh`.
