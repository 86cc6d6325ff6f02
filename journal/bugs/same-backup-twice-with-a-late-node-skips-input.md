# A second restore of one backup skips deleted input if a node is late

**Mended** in landing 4. Release 0.3.0 skips the input after any restore.

- **Found by** a tester of fixes, a model, at the end of landing 3. The author of 3d933dc4 had suspected it.
- **How it shows.** The pipeline rightly stops after the first restore. After the second, the node that remembers the deleted file joins late and says nothing.
- **Cause.** `RestoredInputs.remind` keeps a late node quiet once it has told any restored store, so that a settled restore is not stopped again. Its mark does not say which restore it told.
- **Fix.** The mark has moved from the node's disk into the store, as `pipelines/P/told/EPOCH-TIME`, so a restore takes it back with the note that it stands for. It is written after that note.
- **Test.** `RestoredInputsTest.aLateNodeTellsEachRestoreOfOneBackup` first failed with "the condition never came to hold".
- **Set aside.** A mark on the node that names its note can't tell a note that was settled and collected from one that a restore took away. With no mark at all, a file that was put back and then renamed would be asked for again.
- **Cost.** One empty object for each restore and each node that led the lost history. It is not collected.
