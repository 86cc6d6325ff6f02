# After a restore, input that had been deleted was skipped in silence

**Found by** the independent check of restores (`restores/`), a model.

**How it showed.** A followed file arrived after the backup, was read, and was deleted. After the restore and the redirect that `status` advises, its records were in neither the new place nor the state, and nothing said so.

**Cause.** Only the store knew which files had been read.

**Fix.** Each mark in an output folder holds the followed files of its epoch's snapshots. A redirect, a new `--out` or a fork reads the marks of the places that it leaves. If one is another history's,
each file that it read further than this history has must still be there, or be named in `lost=`. Otherwise the command is refused, and names the files (`LostHistory`, `ReadByAnother`).

**Test.** `RestoredStoreTest.aFileThatOnlyTheLostHistoryReadIsNotSkippedInSilence`. It first failed with "Expecting code to raise a throwable".

**What failed on the way.** The first landing only added a warning. A count of records in the mark, which the finder suggested, would not do: new files make up the count.

**Without an output folder** (`restore-without-a-folder-skips-deleted-input`). We had written that nothing outlasts the store if the pipeline publishes only to Kafka or to a sink of its own. The nodes' disks usually do.
The leader now keeps the same note there, in the background, and the command asks every node (`KeptReadNotes`). A restored leader leaves another history's note alone.
`RestoredStoreTest.theNodesRememberSuchAFileWhereNoFolderDoes` first failed with "Expecting code to raise a throwable".

A tester of the fixes, a model, found two gaps in that. Notes were kept by the outputs' URLs, so a change of an option since the backup hid them (`changed-option-hides-the-nodes-note`); they are now kept by the pipeline alone, and that test's second shape failed first.
And epochs with no output made a lost history's note pass for an expired one of this history (`quiet-restore-drops-the-nodes-note`); only epochs that an output has taken count now. That one has only its script.

**The marks showed the input's names** (`marks-show-the-inputs-files`). A tester of the clients, a model, found that the first fix let an output's readers see the names and lengths of all followed files. The note is now compressed, and encrypted
with a key that comes from the cluster's secret (`ReadNote`). Hashing the names would not do, since the command must name a file that has gone. `anOutputFolderDoesNotShowTheNamesOfFollowedFiles` first failed on a mark that had the name.

**What can't be mended.** Say that the store is restored, the nodes' disks are lost too, and the sink keeps only epochs and their times. These two histories then leave the same store, input and sink's record:

1. Since the backup, a file came, was read and was deleted. The redirect should name it.
2. Since the backup, no such file came, and the sink's later epochs had records of files that are still there. The redirect should just go on.

The command warns in both. A refusal would tell the operator no more than that, and would bar the second. `faults/known/restores/restore-without-any-note-skips-deleted-input.sh` shows the first.
A Kafka marker's metadata is limited to 4 KB by default, which would not hold the names. Writing the note into the input folder would need rights that Reprise has never asked for, and a cleaner would delete it.

**Also left.** A pipeline that published nothing since the backup is not stopped, so no command asks. A leader could ask the nodes as it starts, but we did not try that.

**Cost.** A mark grows with each followed file, and with each of up to 500 deleted ones. For each epoch, a leader compresses and encrypts that note, and writes it to its disk. A redirect waits up to 10 s for a folder or a node that hangs. Not measured.
