# With capture off, nothing marked an epoch of copied state

**Found by** `RewindIT`, when a restore first committed such an epoch.

**How it showed.** The new check that only such an epoch is amended stopped the node. In 0.6.0, by reading, `upgrade --repair --apply --capture none` took the last values for records that an at-least-once output had already sent, and dropped them.

**Cause.** `Epoch.isRestored` reads the reasons for the epoch's gaps, and an operator that was not recorded said only that capture was off.

**Fix.** Every operator of such an epoch has the reason.

**Test.** `RewindIT.aRestoreTakesBackWhatOnlyTheLostHistoryWrote`, and `UpgradesTest`.
