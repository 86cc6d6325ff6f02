# A key that several tasks write keeps any of an epoch's rows

**Found by** the independent list of promises, by a model, among the manual's caveats. It is open.

**How it shows.** A file's records are spread over tasks by one key, and written to a table by another. A row then need not be its key's last in the file.

**Cause.** An epoch's parts are loaded task by task, and a staged row does not say where its input was.

**Why it is open.** If the rows come from different partitions, they have no order, and any result is that of some run. If they come from one, they had an order, which the shuffle gave up, as Flink's does. A shuffle by the table's key before the output would not bring it back, since the tasks race to that too. It would take the source's position in every record and staged row, which changes their formats. A stop would refuse sound pipelines, such as one whose tasks all write the same row. None of these was built.

**Test.** The case `key-from-several-tasks-keeps-any-row.sh`, which is expected to fail.

The last landing tried no fix either, for the same reasons. It mended only [a deletion that beat another spelling's row](copy-loses-rows-whose-keys-are-respelt.md).
