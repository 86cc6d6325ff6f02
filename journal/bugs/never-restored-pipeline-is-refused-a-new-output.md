# A pipeline that was never restored is refused a new output

**Open.** [The case](../../faults/known/restores/never-restored-pipeline-is-refused-a-new-output.sh) shows it. Release 0.3.0 has no such check.

- **Found by** a tester of fixes, a model, at the end of landing 3.
- **How it shows.** The leader has changed, an input's name was used again, and the output has been quiet for longer than the retention. `upgrade --out` then says that the store was restored, and that records would be lost.
- **Cause.** `LostHistory` takes an earlier leader's note of files for one from a lost history. [A relative](settled-restore-refuses-a-new-output.md) is open too.
- **Tried.** No code yet.
