# Expiry forgot a count of DISTINCT rows that kept coming

**Found by** the tester of SQL, a model, with `expiry-forgets-a-count-of-renewed-distinct-rows.sh`.

**How it showed.** A count over a `DISTINCT` gave 1 for 6, though each row came twice a second. A top-N over it was wrong too.

**Cause.** A `DISTINCT` that only appends sends no row twice, and only joins were given its repeats.

**Fix.** `DistinctRepeats` gives them to totals and tops as well, as a second flow. They renew the key, and pass that on [as a top does](expiry-forgets-a-row-of-a-top.md). A script of 0.5.0 kept its state through an upgrade, and its audit was identical.

**Test.** `StateTtlTest.aDistinctRowThatKeepsComingStaysInTotalsAndTops`. All seven cases failed before.

**Cost.** With expiry, each row of the `DISTINCT`'s input is also sent to the operator after it, and recorded there.

**Left open.** [A join does not pass such a renewal on](renewal-stops-at-a-join.md).
