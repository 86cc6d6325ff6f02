# A join forgot a renewed DISTINCT row behind a UNION ALL

**Found by** the tester of SQL, a model, with `expiry-loses-a-distinct-row-that-is-renewed.sh`.

**How it showed.** An alarm found no device, though that had been seen every second.

**Cause.** A DISTINCT renewed a join's copy by repeating its row, which only a side with a unique key allows.

**Fix.** For any other side, the DISTINCT's input goes to the join as a flow that only renews rows.

**Test.** Two more cases of `StateTtlTest.soDoesADistinctRow`.

**What failed on the way.** Retracting and adding the row would have made the join's results update, which many outputs refuse.

**Cost.** Those rows are shuffled once more. A renewal keeps all equal rows of the side, wherever they came from.
