# A DISTINCT row's renewal stops at a join (open)

**Found by** the tester of SQL, a model, with `fuzz-renewals.sh`. The case is `faults/known/sql/renewal-stops-at-a-join.sh`.

**How it shows.** With expiry, a join of three `DISTINCT` tables loses a row, though its first two parts keep coming.

**Cause.** `RegularJoin` renews its own copy of a repeated row, and sends nothing on.

**No fix was tried,** since it was found minutes before the last changes for this release. A top [passes renewals on with a weight of 0](expiry-forgets-a-row-of-a-top.md), but this join's rows only append, and so have no weight. They would need a second flow.
