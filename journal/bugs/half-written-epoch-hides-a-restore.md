# A half-written epoch and a failed call hide a restore (open)

- **Found by** the fixer of [refused-epoch-is-said-to-be-published](refused-epoch-is-said-to-be-published.md), a model, in landing 5. The case is `faults/known/sinks/half-written-epoch-hides-a-restore.sh`.
- **How it shows.** A parallel sink skips parts by name, and notes an epoch's time only in `published`. The lost history's only epoch for it never got that far. After the restore, the sink's first call fails, and its skip in the repeat loses records in silence.
  By the code, a change of leader does the same as the failed call.
- **Cause.** A sink that checks any epoch's time is trusted to notice another history by itself. It gets no notes, so every skip in a repeat is excused.
- **What was considered.** Notes for every sink should close it, and would remove `Receipt.keepsTimes`. That puts a write to the store before each part that goes to Kafka, and there was no time left to run the fault tests on it. It was not tried.
- **Way round.** Keep the epoch's time with each part, and check it before skipping that part.
