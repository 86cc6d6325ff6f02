# A DISTINCT row's renewal stopped at a join

**Found by** the tester of SQL, a model, with `fuzz-renewals.sh`. The last tester of 0.6.0, a model too, showed the same for a correlated `EXISTS`.

**How it showed.** With expiry, a join of three `DISTINCT` tables lost a row, though its first two parts kept coming.

**Cause.** `RegularJoin` renewed its own copy of a repeated row, and sent nothing on.

**Fix.** [Deadlines travel with rows](../sql-expiry.md), and a join renews a pair when the earlier of its rows' deadlines moves.

**Test.** `RandomExpiryTest`, of whose first 40 seeds 17 gave a wrong answer before, and `JoinRenewalsTest.aBusyRowRenewsItsPairsEightTimesInALifetime`.

**What failed on the way.** In commit 8e7150630 the join sent its results again at each repeat. A tester, a model, joined 300,000 scans of 5 regions with 2,000 depots in each, and counted them. That ran at 900 records a second, where it had taken 21 s in all.

A mend of that sent them once a second. The count then took 19 s, but a second join in its place had not finished after 50 s, since a join sorted all of a key's rows to renew one. Both were undone.
