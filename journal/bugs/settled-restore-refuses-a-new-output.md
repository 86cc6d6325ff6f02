# A settled restore refuses a new output

**Open.** [The case](../../faults/known/restores/settled-restore-refuses-a-new-output.sh) shows it.

- **Found by** a tester of fixes, a model, at the end of landing 3, as it tried 3d933dc4.
- **How it shows.** After a restore, the operator puts the records back and gives `lost=.forgotten-NUMBER`. Once that option is dropped, `upgrade --out` is refused as if records would be lost.
- **Cause.** `LostHistory.isSettled` holds only once the pipeline has published a line.
- **Tried.** No code yet.
