# SQL's state expired while its pipeline was stopped

**Found by** the study of root causes after 0.6.0, a model, with `expiry-runs-on-during-a-stop.sh`.

**How it showed.** State lasted 15 s, and a key got two records a second. After a stop of 22 s its count began anew, and gave 28 for 35.

**Cause.** Deadlines were times of the wall clock, so all had passed before the waiting records were read. A cluster that was down, a crash loop, a step back, a fork and a restore did the same.

**Fix.** Expiry goes by a [clock that carries on from the snapshot](../sql-expiry.md#stops).

**Test.** `RunningClockTest` for the cluster's part. `StateTtlTest` and `RandomExpiryTest` stop their pipelines between rows.
