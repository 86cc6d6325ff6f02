# A total's process that has a side effect gets other operators' upgrade refused

**Fixed after 0.4.0.** Each operator's check has [fresh classes](../fresh-classes.md). `UntriedUpgradeTest` has the case. What follows was written while it was open.

**Promise.** upgrades.md: a total "is not refused for being untried"; only an operator that could not be tried needs `--keep-state`.

**Shows.** `weigh` (last process, keeps a total, appends to an audit file) stands beside the window `hourly`, which does no I/O. An upgrade that changes one string is refused:
"could not be tried against the state of hourly (the old code may do I/O: it calls Files.writeString) ... add --keep-state hourly". Following that advice switches off the check of `hourly`'s keys and aggregates. No data is lost.

**Cause.** `CapturedMeanings.check` loads one confined copy of each jar for all operators, and `PipelineCode.refused()` keeps the first refusal for ever. `DryRun.of` tests it after each run.
The process is now run for its total, so every operator after it in the plan is `Untried`, and later totals are silently not compared. Direction: try the total-only operators after all others, each on a fresh confined copy.

**A regression of** [the comparison of total fields](changed-total-field-passes-upgrade.md).

**Control.** `CONTROL=1` (no side effect) is accepted by the new build.

**Found by** a tester of fixes in landing 5, a model. It is open, and no fix was tried (case).
