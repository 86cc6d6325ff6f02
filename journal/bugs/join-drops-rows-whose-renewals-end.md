# A join dropped a side's rows when an upgrade ended their renewals

**Found by** the check of SQL's expiry, a model, before any release had it.

**How it showed.** With a lifetime, a `DISTINCT` was taken from under a join, which was given `--keep-state`. Later rows found none of that side's.

**Cause.** A side that gets renewals stores its rows in other fields. Rows moved into those, but never back, and an upgrade drops a field that the new version lacks.

**Fix.** An expiring join always has both sets of fields, and `SideRows` moves rows either way.

**Test.** `JoinRenewalsTest.aJoinKeepsItsRowsWhenAnUpgradeEndsTheirRenewals`.
