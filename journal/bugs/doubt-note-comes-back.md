# Three holes in the fixes for output folders

Scripts: `doubt-note-comes-back.sh`, `first-epoch-on-s3-is-lost.sh` and `old-copy-under-mount-takes-output.sh`. A tester of the fixes, a model, found them. The first was caused by
[the fix for copies that have gone](s3-server-crash-loses-file.md), and the others were cases that it and [the fix for mounts](dropped-mount-gets-files.md) missed.

| How it showed | Cause | Fix |
|---|---|---|
| An operator deleted the note of a file that a reader had had, and the file was published again. | Each try wrote back any note that was missing. | A leader notes its doubts once, and adds `MARK-asked`. From then on, a file with no note has been seen. |
| A leader died after marking a first epoch, its upload was aborted, and the job finished with no file. | With no earlier epoch to go by, the next leader assumed a reader that moves files. | On S3 it now needs to see that an earlier file has been moved. In a directory, it also asks if an earlier file is still in place. |
| A mount dropped, and a copy of the folder beneath it took the files. | A copy has the same anchor. | An open directory is tied to its anchor's inode. As a folder is opened, it must have the last epoch that the manifest says was published to it. |

**What failed on the way.** Trusting less made a leader doubt a file that it had shown itself in an earlier try. Its node now remembers those too.

**What is left.** A directory's first epoch is still trusted after a change of leader, since readers must leave `.reprise/` alone, and a rename can't be half done. A node that starts on an old copy of the store can't tell.

**Tests.** `OutputFolderTest.aFileThatAReaderHasHadIsNotPutInDoubtAgain` and `anOldCopyOfTheFolderIsNotTakenForIt`, and `PublishingTest.aLeaderThatDiesWithTheServerLosesNoFileWhereNoReaderMovesAny`.
`PublishingTest.eachFileAppearsOnceWhereverALeaderStalls` now publishes an epoch first, since a takeover in the very first one, with its files moved away, is the state that must ask.

**Cost.** On S3, a leader that dies in an output's very first epoch can stop the output for an operator, if a reader takes the files at once. Writes and deletes in a directory take two more `stat` calls. Not measured.
