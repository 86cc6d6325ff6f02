# `upgrade` missed a changed Java key

- **Found by** independent checks of values and of upgrades, all models.
- **How it showed.** Totals started again, or one place got another's total, after an upgrade that was accepted. The key had changed behind `.operator("clean")`, by way of a broadcast table, or only for numbers that no capture had. And `try` said "cannot verify" for a fix behind an operator that sends nothing from empty state.
- **Cause.** Keys were compared only on samples, one operator at a time, with no state and no table.
- **Fix.** [Each key is followed through the code](../following-keys.md). One that may have changed needs `--keep-state`, and one that can't have needs no record to reach it.
- **Test.** `OriginChangesTest` has 25 edits of one program, each with the operators that it must put in doubt. `UntriedUpgradeTest.aKeyThatChangesOnlyForRecordsThatNoCaptureHasNeedsItsUsersWord` goes through a cluster. The four cases on real processes failed before.
- **Cost.** About a second for each check, and five for a hosted job. Some harmless edits now ask.
