# A DISTINCT row's renewal stopped at a join

**Found by** the tester of SQL, a model, with `fuzz-renewals.sh`. The case was `renewal-stops-at-a-join.sh`.

**How it showed.** With expiry, a join of three `DISTINCT` tables lost a row, though its first two parts kept coming. A count over an outer join started anew too.

**Cause.** `RegularJoin` renewed its own copy of a repeated row, and sent nothing on.

**Fix.** If a later operator keeps its results, the join [sends them again with a weight of 0](expiry-forgets-a-row-of-a-top.md). Where its rows only append, those are split off as a second flow, so no stored row changes. An inner join with a side of plain rows sends none, since a pair need not outlast such a row.

**Test.** `StateTtlTest.aJoinPassesOnTheRenewalsOfDistinctRows`. All eleven cases failed before.

**Cost.** With expiry, each repeat sends one record for each of its partners. A later join goes through all the rows of a key to renew one, so keys with many rows are slow. That was not timed.
