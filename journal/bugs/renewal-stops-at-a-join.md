# A DISTINCT row's renewal stops at a join (open)

**Found by** the tester of SQL, a model, with `fuzz-renewals.sh`. The case is `faults/known/sql/renewal-stops-at-a-join.sh`.

**How it shows.** With expiry, a join of three `DISTINCT` tables loses a row, though its first two parts keep coming.

**Cause.** `RegularJoin` renews its own copy of a repeated row, and sends nothing on.

**A fix was tried, and undone.** In commit 8e7150630 the join sent its results again [with a weight of 0](expiry-forgets-a-row-of-a-top.md), as a second flow where its rows only append. The answers were right, but each repeat sent a record for each partner. A tester, a model, joined 300,000 scans of 5 regions with 2,000 depots in each, and counted them. That ran at 900 records a second, where it had taken 21 s in all.

**A mend of that failed too.** The join sent its results only when the row's rounded deadline moved, which is once a second. The count then took 19 s. But with a second join in its place, the job had not finished after 50 s, and had restarted twice for slow records. A join sorts all of a key's rows to renew one, so a round of renewals probably takes longer than the second until the next.

**What a fix needs.** A join must renew a row without going through the key's others. It should also pass a renewal on only when the later copy is near its end, which takes one more stored time for each row. Neither was tried, since both change stored state.

The last tester, a model, showed that [a correlated `EXISTS`](../../faults/known/tables/exists-over-a-distinct-forgets-its-answer.sh) loses rows too, probably for the same reason.
