# `trace` blamed a write that had been overwritten

- **Found by** an independent check, a model, of chains and their verdicts (`verdicts`), in release 0.7.0.
- **How it showed.** A card was blocked, unblocked and blocked again. `trace` said that a declined payment depended on the first block, and did not follow the second.
- **Cause.** The search compares states, and a value that is changed and changed back looks untouched.
- **Fix.** `NeededEvents.confirm` runs all the other events without each one that was found. If the outputs stay, `trace` follows the last writers. If that run would cost too much, it says "had state from".
- **Test.** `BlameTest.aWriteThatWasOverwrittenIsNotWhatALineDependsOn`.
- **Cost.** A trace reads up to 2,000 more epochs of a busy key.
