# A repair left a wrong row behind a refused one

- **Found by** a tester of the operator's tools, a model.
- **How it showed.** Under `refused=set-aside`, a key's last value broke a `CHECK`. The bug's row stayed, and the command exited with 0.
- **Cause.** Only the table knows which of a key's rows it takes.
- **Fix.** `AppliedRepair` waits for such an output, asks `Sink.rowsSetAside`, reports those keys, and has `repair` exit with 3. It does not find the earlier row that the table would have kept.
- **Test.** `RepairsIT.whatOnlyTheTableKnowsOfAKeyIsNotGuessed`. It was written with the fix. The tester's script is what failed without it.
- **Cost.** The command waits up to five minutes for such an output, after it has resumed the pipeline.
