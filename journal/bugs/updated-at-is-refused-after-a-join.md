# CURRENT_TIMESTAMP was refused after a join into a keyed table

- **Found by** the check against public scripts, a model, with `updated-at-is-refused-after-a-join.sh`.
- **Cause.** The column was computed on the join's retractions, which must equal the rows that they retract.
- **Fix.** `VaryingColumns` puts such columns off until the rows are upserts. That needs no key of the join, so it serves any query.
- **Test.** `UpsertOutputsTest.aColumnThatVariesIsComputedAsItsRowIsWritten`.
