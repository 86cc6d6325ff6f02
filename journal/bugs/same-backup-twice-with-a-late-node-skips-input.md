# A second restore of one backup skips deleted input if a node is late

**Open.** [The case](../../faults/known/restores/same-backup-twice-with-a-late-node-skips-input.sh) shows it. Release 0.3.0 skips the input after any restore.

- **Found by** a tester of fixes, a model, at the end of landing 3. The author of 3d933dc4 had suspected it.
- **How it shows.** The pipeline rightly stops after the first restore. After the second, the node that remembers the deleted file joins late and says nothing.
- **Cause.** `RestoredInputs.remind` keeps a late node quiet once it has told any restored store, so that a settled restore is not stopped again. Its mark does not say which restore it told.
- **Tried.** No code yet. The mark could name the note that it left, so that a store which lacks both that note and its settlement is told again.
