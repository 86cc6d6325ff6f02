# A step back of a waiting pipeline left its undone rows

**Found by** the last landing's tester of the operator's tools, a model.

**How it showed.** `upgrade --from-epoch --republish` and then `restore --republish` both succeeded, and the table was never put back.

**Cause.** The step back left that to the restore, which takes back only what a lost history wrote.

**Fix.** Such a step back is refused until the pipeline has been restored, unless it has `--tables keep`. The table must be put back after the old version's last epoch is out, and nothing is published while the pipeline waits.

**Test.** One more assertion in `RewindIT.aRestoreTakesBackWhatOnlyTheLostHistoryWrote`. The test was written with the fix, and not run without it. The original script showed the failure.

**What failed on the way.** Nothing. Having the restore do both was not tried.

**Cost.** The old code runs between the two commands, unless the pipeline is stopped.
