# A scalar subquery stops within a long transaction (open)

- **Found by** a tester of earlier fixes, a model, with `subquery-stops-within-a-long-transaction.sh`.
- **How it showed.** One transaction added the new current row and a million others, and then unmarked the old one. With epochs of 1 s, every attempt failed for several rows, though no committed state had two.
- **Cause.** [The check at each barrier](subquery-of-two-rows-gives-a-value.md) sees half a transaction, since `postgres-cdc` lets an epoch end within one.
- **Fix.** None was tried. Either epochs would have to wait for a transaction's end, or barriers would have to say that one is open, which changes the protocol. The check was not undone: before it, such a subquery published wrong values for a minute, and 0.5.0 stops at the second row anyway.
- **Test.** `faults/known/tables/subquery-stops-within-a-long-transaction.sh`.
- **Cost.** The pipeline stops, and publishes nothing wrong.
