# Expiry forgot a row that stayed in a top-N

**Found by** a model that listed what the earlier fix had left open, with `expiry-forgets-a-row-of-a-top.sh`. A tester, a model too, left the lead that an output whose key is an expression does the same, which proved true.

**How it showed.** A table had three rows of a top two, though the top had never expired.

**Cause.** [The earlier fix](expiry-leaves-a-deleted-row.md) renewed later state by retracting a top's rows and adding them again. That changes their order, so it was left out wherever order matters.

**Fix.** There the top is sent with a weight of 0. Totals, joins, later tops and an output's live rows renew what they have of such a row, and pass the renewal on. It is dropped before a window or an output. Nothing that is stored has another form.

**Test.** `StateTtlTest.aRowThatStaysInATopStaysInTotalsThatGoByOrder` and `andInTotalsForATableWhoseKeyIsAnExpression`. All ten cases failed before.

**Why not everywhere.** A renewal can't bring back a row that a later operator has already forgotten, and sending it again can.

**Cost.** With expiry, such a top of N sends N more records a second while it is busy.
