# Two leads of the check of SQL's queries were real

**Found.** The independent check of SQL's queries, a model, listed them as differences from Flink. `STDDEV_SAMP` of whole numbers gave 0 for 1, and a session's deduplication by descending time gave a tie to the first row.

**Cause.** A variance is a double, so that of 5, 5, 3 and 5 was just under 1 before it was cut to a whole number. A session dropped the role of its rows' time.

**Fix.** For whole numbers, the sum of squares is rounded to the nearest value that it can have. A session leaves the time a role that only settles ties.

**Test.** Two cases in `queries.sql`, written with the fix. The lead that an interval join with other bounds leaves stale times after it was not real: `ScriptUpgradeTest.timesInStateMustKeepTheirDelay` passes on 0.5.0 too.

**Cost.** None is known. A variance of very large numbers still has a double's error.
