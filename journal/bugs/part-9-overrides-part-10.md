# Files of changes were ordered by name, despite their times

- **Found by** the check of the manual's caveats, a model, with `part-9-overrides-part-10.sh`.
- **How it showed.** A change in `part-9` overrode a later one in `part-10`.
- **Cause.** Times ordered only partitions. Within a folder, the change that was read last counted.
- **Fix.** At plan version 2, [times order files too](../order-of-changes-in-files.md), also in a plain copy.
- **Test.** `FolderChangesModelTest`, and `ChangeStreamsTest.aCopyGoesByTheTimesOfFilesAndByTheOrderOfTheirLines`.
