# Timers behind a join depended on the speed of reading

**Found by** a tester of the core, a model, in landing 3.

**How it showed.** The orders and payments of one ordered file were joined at parallelism 1, and a `process` behind the join reported quiet shops. Read fast, it missed its alerts.

**Cause.** The pacer knew nothing of how a join's results stand to its watermark, so it did not pace what came behind. Nor was the join paced, so an outer join's results for records with no partner came before or after later pairs, by chance.

**Fix.** A join of one task is paced like a `process`, if a `process` is behind it, or if it is an outer join that feeds any operator. The pairs of an interval join have their record's time, which implies the watermark. Those of a window join have the window's last instant, which implies nothing. So that join tells each watermark, and the next operator takes each pair at the one told before it.

**Test.** `SameResultsTest` has inner, outer and window joins, and a join behind timers. All six of its chained runs failed before. `RealRunTest` compares repairs of such pipelines with real runs.

**What failed.** The first version left repairs wrong where the fix changed what a paced join was sent: a trial told only a `process` the watermarks that its records' times imply. Sixty random fixes with joins showed it. A join is now told too, and `RealRunTest` has two such cases.

**Cost.** Such a join handles and records a piece for each new time. A window join, or an outer join with a lag, also sends a batch for each. Not measured.
