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
And epochs with no output made a lost history's note pass for an expired one of this history (`quiet-restore-drops-the-nodes-note`); only epochs that an output has taken count now. `ReadNoteTest.anExpiredEpochThatNoOutputTookDoesNotMakeANoteTheHistorysOwn` fails with that fix undone.

**The marks showed the input's names** (`marks-show-the-inputs-files`). A tester of the clients, a model, found that the first fix let an output's readers see the names and lengths of all followed files. The note is now compressed, and encrypted
with a key that comes from the cluster's secret (`ReadNote`). Hashing the names would not do, since the command must name a file that has gone. `anOutputFolderDoesNotShowTheNamesOfFollowedFiles` first failed on a mark that had the name.

**What can't be mended.** Say that the store is restored, the nodes' disks are lost too, and the sink keeps only epochs and their times. These two histories then leave the same store, input and sink's record:

1. Since the backup, a file came, was read and was deleted. The redirect should name it.
2. Since the backup, no such file came, and the sink's later epochs had records of files that are still there. The redirect should just go on.

The command warns in both. A refusal would tell the operator no more than that, and would bar the second. `faults/known/restores/restore-without-any-note-skips-deleted-input.sh` shows the first.
A Kafka marker's metadata is limited to 4 KB by default, which would not hold the names. Writing the note into the input folder would need rights that Reprise has never asked for, and a cleaner would delete it.

To check this, list what that script leaves when it starts the restored cluster, and where each thing came from.

| What is left | Could it name the file? |
|---|---|
| The store, `c/store` | It is a copy that was made before the file existed. |
| The nodes' memory and folders | The processes have ended, and the script deletes `c/node-*`. |
| The input folder | The script has deleted the file, and Reprise only reads there. |
| The sink's folder | The script's own sink wrote it, from the records, the epoch's number and its time. A `Sink` has no call by which Reprise could read any of it back, but for the number and the time that it passes to `check`. |

Now give the file any other name, or another record. Nothing that Reprise can read differs, so neither can what it does. But the script asks for that very name or that very record. Any system fails it for all but a few names and records, unless it keeps data in a place that the user never gave it.

**A second opinion,** from landing 4's fixer, a model that wrote none of this. The argument holds for the file's name and its records: the script leaves nothing that Reprise can read and that depends on either. Three things go with that verdict.

- The script's sink does keep record 2, in its own files. No call of `Sink` reads it back. A new call that keeps a note would be a feature, and would do nothing for a sink that exists, such as this one.
- The folder's time of change shows that something came or went, but so it does in the second history, and in a bucket there is none.
- What can't be mended is the loss, and not the acceptance. Reprise does know that the store was restored and that no note was found, so it could refuse the redirect until the operator confirms. "Would bar the second" is too strong, as `lost=.forgotten-TIME` has since shown.
  That would bring back no record and name no file, and the command already warns at that very point, so it was not built.

**When nothing was published since the backup.** No output stopped then, so no command asked, and the files were skipped in silence. In landing 3, a node compares its notes with the store before it joins (`RestoredInputs`). A note that is later than the last commit, by number and by time, is a lost history's.
The node writes its files into the store as seen since the last commit, so the next attempt must find them, as after any rollback. `lost=` and the collector needed no change, and the first commit ends it. The stop names all of a task's missing files at once.
It also comes before any record is read, so a file that is put back is not late, as it could be once a redirect asked for it.
`RestoredInputsTest` first failed with no problem in `status`. Having the leader ask the nodes would have slowed every change of leader, and stopping the output would have come after windows had closed.
A node that starts only after the restored pipeline has committed is too late. To wait for it would be to wait for any node that has gone for good.

**Three gaps in that**, which a tester of the fixes, a model, found in landing 3. Each has a test in `RestoredInputsTest`, which first failed with no problem in `status`.

- `restore-forgets-all-but-500-deleted-files`. The comparison dropped the entry that stands for forgotten files, so the operator put back the 500 that were named, and lost the rest. If the lost history forgot a file that went after the last that the backup knows of,
  the pipeline now stops until `lost=.forgotten-TIME` is given. That covers a name that was used again too. The time keeps an option that is left in the URL from covering a later restore. Naming every file would have made each epoch's note grow without bound.
  The cost is a stop where the forgotten files had been read in full before the backup, which nothing can show.
- `second-restore-skips-deleted-input`. A note counted only if its epoch's number was above the store's last. It now counts if the store has no such epoch yet, or has one with another time. If that epoch has expired, it counts if it is later than the last commit.
  Going by time alone was the first plan, but two leaders' clocks may differ, and a pipeline that was never restored would have been stopped.
- `restore-note-that-comes-before-the-commit-is-ignored`. Tasks read the notes only as they start, and the next commit voided them. A node now leaves its note under the number of an attempt that has yet to start, and a leader looks for such notes when a node joins (`LateReminders`).
  So a node that comes after the first commit counts too, and nobody waits for it. Reading the notes again at the first barrier would have left a race with the commit. The node marks on its disk that it has told the store, and it leaves out what any version gave up.
  A task does the same for a commit that overtook the note (`ReadByAnotherTest`). The cost is one listing for each pipeline with a followed folder when a node joins or a leader starts. Not measured.

One gap stayed, which landing 4 [narrowed](late-node-after-forgetting-skips-deleted-input.md). That landing also [moved the node's mark](same-backup-twice-with-a-late-node-skips-input.md) into the store.

**An old restore refused later commands** (`old-restore-refuses-later-forks`). A tester of the clients, a model, found this, which keeping notes by the pipeline alone had caused. The lost history's note stayed for 30 days, and named its files again once the input had forgotten them, or `lost=` had been dropped.
A node's note no longer counts once the outputs have taken an epoch that was committed after it. The end of `RestoredInputsTest` first failed with that refusal.

**A sweep left a stale note.** The daily sweep forgot which note a node had written last, so one whose epoch had expired stayed. `KeptReadNotesTest` fails with that fix undone. Such a note can't hide the warning, which goes by output folders alone.

**Cost.** A mark grows with each followed file, and with each of up to 500 deleted ones. For each epoch, a leader compresses and encrypts that note, and writes it to its disk. A node that has notes reads each pipeline's manifest as it starts. A redirect waits up to 10 s for a folder or a node that hangs. Not measured.
