# A settled restore refuses a new output

**Mended** in landing 4.

- **Found by** a tester of fixes, a model, at the end of landing 3, as it tried 3d933dc4.
- **How it shows.** After a restore, the operator puts the records back and gives `lost=.forgotten-NUMBER`. Once that option is dropped, `upgrade --out` is refused as if records would be lost.
- **Cause.** `LostHistory.isSettled` holds only once the pipeline has published a line.
- **Fix.** A note is also settled if no output has stopped, the store [has been told of it](same-backup-twice-with-a-late-node-skips-input.md), and it has committed since. The tasks of a store that has been told ask for the files themselves.
- **Test.** `RestoredInputsTest.aRestoreIsSettledThoughNothingHasBeenPublishedSince` first failed with that refusal. It also checks that the command is refused until the restore is settled.
- **Cost.** The command looks for one object for each note of a lost history.
