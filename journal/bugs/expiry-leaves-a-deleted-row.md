# Expiry left a deleted row in a table

**Found by** the tester of SQL, a model, with `expiry-leaves-a-row-that-left-the-top.sh`. It was also a lead.

**How it showed.** A table had three rows of a top two.

**Cause.** A top-N did not send its unchanged rows again when it was renewed, and `Changelogs.upserts` dropped a retraction of a row that it had forgotten.

**Fix.** A top is sent again whenever its deadline moves, and the retraction is passed on.

**Test.** `StateTtlTest.aRowThatStaysInATopStaysInLaterTotals` and `aDeletionReachesATableWhoseRowsHaveExpired`. The model of `rowsThatMissTheTopDoNotRenewIt` now expects the repeats.

**What failed on the way.** A tester, a model, found that sending a top again changed a later `LAST_VALUE`. It is now not sent if any later result goes by order, which left [another bug](expiry-forgets-a-row-of-a-top.md).

**Cost.** With expiry, a busy top of N sends 2N more changes a second.
