# A plain kill as files appeared stopped the output

**Found by** a tester of fixes, a model. It was a regression from [destroyed-copy-behind-a-busy-reader](destroyed-copy-behind-a-busy-reader.md), and was never released.

**How it showed.** A reader moved files away, and the leader was killed as soon as a file appeared. In 5 of 26 kills, the output stopped and asked about a file that the reader had.

**Cause.** A rename's receipt was made by the next system call. A death between the two left a file that had gone and no receipt, which was in doubt.

**Fix.** The empty file is now made just before the rename, so no death leaves a rename without it. It is deleted again if the rename fails, or else a folder that refuses renames would vouch for a copy for hours.
A copy that has gone without that note is still in doubt. No sync has moved. If a power cut takes the note and keeps the rename, the output asks.

**Tests.** `OutputFolderTest.aRenameIsNotedBeforeItsFileAppears` failed without the fix. `aRenameThatFailsVouchesForNothing` holds the other side.

**What is left.** If the leader dies between the note and the rename, and that copy alone is deleted before the next leader shows it, its records are lost in silence.
`faults/known/restores/destroyed-copy-at-the-instant-of-its-rename.sh` shows that. It needs two faults, where the stop needed one ordinary one. In 0.3.0, any death between the mark and the rename would do.

**Set aside, on paper.** We looked for evidence that the rename itself makes.

| Idea | Why not |
|---|---|
| A second hard link | A reader that deletes the file, or moves it to another file system, leaves the same count as a deleted copy. A copy may also share its inode with others. |
| A directory for each copy | A rename and a deletion change it alike. |
| The time of the output directory | A reader changes it too. |
| `renameat2` with `RENAME_WHITEOUT` | It does leave a mark in the same step, and is the thing to try next. It is Linux's alone, NFS lacks it, and it leaves device files in the user's folder. |

**Cost.** The same one empty file for each output file.
