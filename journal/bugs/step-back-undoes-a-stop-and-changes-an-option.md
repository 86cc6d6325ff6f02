# A step back undid a stop, and changed an old option

**Found by** a tester of the operator's tools, a model.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Someone ran `stop` during a step back, and the pipeline ran again. `repair --apply` and an upgrade that restates lifetimes did the same. | The command resumed by what it had seen as it began, and a `stop` of a stopped pipeline left no trace. | `Pause` resumes only if its own stop is the latest switch. A leader counts a second stop, as a resume and a stop in one change, which every release can read. | `PauseTest` |
| After a step back to epoch 1, a `repeats=new` of 0.6.0 asked about a log that grew. | Only the ledger says that the option is old, and epoch 1 starts with none. | The snapshot that owes the files gets an empty ledger which says so. | `ReadSinceTest.repeatsNewKeepsItsMeaningThroughAStepBackToTheFirstEpoch` |

**What is left.** Two stops that are both sent before either is written are one request to a leader. A leader of 0.7.0 does not count a second stop.

**Cost.** A `stop` of a stopped pipeline writes a change, and a step back that it overtakes prepares itself again.
