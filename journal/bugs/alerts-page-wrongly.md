# A hang paged nobody, and a sound pipeline paged

**Found by** the independent check of `roles/`, by a model.

**How it showed.** `hang-in-first-epoch-pages-nobody.sh` and `resume-pages-for-a-rolling-output.sh`, against a real Prometheus.

**Cause.** Before the first commit there was no `epoch_interval_seconds` and no last commit, and the rule needed both. `unpublished_epochs` counts those that a sink gathers by choice.

**Fix.** The interval is always given, and the rule does without a last commit. `RepriseOutputStuck` reads the new `overdue_epochs`.

**Test.** `PagesTest.alertsHaveTheirMetricsBeforeAnyCommitAndLeaveOutEpochsThatAreGathered`, which was not run without the fix. Only the scripts evaluate the rules.

**What failed on the way.** Nothing.

**Cost.** Users must load the new rules.
