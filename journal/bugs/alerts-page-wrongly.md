# A hang paged nobody, and a sound pipeline paged

**Found by** the independent check of `roles/`, by a model.

**How it showed.** `hang-in-first-epoch-pages-nobody.sh` and `resume-pages-for-a-rolling-output.sh`, against a real Prometheus.

**Cause.** Before the first commit there was no `epoch_interval_seconds` and no last commit, and the rule needed both. `unpublished_epochs` counts those that a sink gathers by choice.

**Fix.** The interval is always given, and the rule does without a last commit. `RepriseOutputStuck` reads the new `overdue_epochs`.

**Test.** `PagesTest.alertsHaveTheirMetricsBeforeAnyCommitAndLeaveOutEpochsThatAreGathered`, which was not run without the fix. Only the scripts evaluate the rules.

**What failed on the way.** Nothing.

**Cost.** Users must load the new rules.

## Two leads, both real

| How it showed | Fix | Test, which failed first |
|---|---|---|
| A pipeline that had long been stopped paged at the first scrape that saw it `ending`. | The rule leaves out one that was at rest within a minute. A `for` would have delayed every true page. | `deploy/alerts-test.yaml`, with promtool 2.42. CI does not run it. |
| After a `BatchSink` had hung for 150 s, the age of the output was 0, so `RepriseOutputStuck` could not fire. | Such a sink counts once one call has taken two minutes. The 5 s after which `status` names a delay could have paged for a table whose commits are only slow. | `SeparateOutputsTest.aTableThatHangsMakesTheOutputOldButOneThatIsSlowDoesNot` |
