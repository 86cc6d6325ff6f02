# After a restore, input that had been deleted was skipped in silence

**Found by** the independent check of restores (`restores/`), a model.

**How it showed.** A followed file arrived after the backup, was read, and was deleted. After the restore and the redirect that `status` advises, its records were in neither the new place nor the state, and nothing said so.

**Cause.** Only the store knew which files had been read.

**Fix.** Each mark in an output folder holds the followed files of its epoch's snapshots. A redirect, a new `--out` or a fork reads the marks of the places that it leaves. If one is another history's,
each file that it read further than this history has must still be there, or be named in `lost=`. Otherwise the command is refused, and names the files (`LostHistory`, `ReadByAnother`).

**Test.** `RestoredStoreTest.aFileThatOnlyTheLostHistoryReadIsNotSkippedInSilence`. It first failed with "Expecting code to raise a throwable".

**What failed on the way.** The first landing only added a warning. A count of records in the mark, which the finder suggested, would not do: new files make up the count.

**What remains.** Nothing outlasts the store if the pipeline publishes only to Kafka or to a sink of its own, or if it had no output after reading the file. The command warns in the first case.
`faults/known/restores/restore-without-a-folder-skips-deleted-input.sh` shows it. A Kafka marker's metadata is limited to 4 KB by default, which would not hold the names.

**Cost.** A mark grows by about 150 bytes for each followed file, and for each of up to 500 deleted ones. Readers of the folder can see those files' names. A redirect waits up to 10 s for a folder that hangs. Not measured.
