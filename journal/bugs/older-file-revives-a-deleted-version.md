# An older file revived a deleted version

**Found by** a model that tested temporal joins on folders with shuffled names.

**How it shows.** A temporal join gives a row a version that had been deleted, or none where there was one. The table is a folder of changes whose names do not sort by time, such as `part-9` and `part-10`, and its watermark is on one of its own columns.

**Cause.** Such a deletion [takes the highest time that was read before it](../times-in-a-temporal-join.md), and files are read in the order of their names.

**Fix.** At plan version 2 the script stops, and says what to change, if a deletion and a change in another file are read in the opposite order to their `ts_ms`. `FileOrder` sees only the folder, so no merge of the inputs changes whether it stops. `TemporalJoinsModelTest` checks it.

**Why it stops.** A deletion's time depends on every change that was sent before it. The watermark is on another clock, and so never says that those have all been read. Only a folder that ends could be sorted first, by holding all of it in state. Keeping the deletion until its row comes would mend this case, but leave it misdated.

**What it did not see** were [ties](files-names-overrule-the-log.md).
