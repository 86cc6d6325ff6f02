# With expiry, a DISTINCT that was read twice could not be upgraded

- **Found by** a model, as it upgraded a script of 0.5.0 to check another fix. No release had it.
- **How it showed.** `upgrade` refused the unchanged script, since a query seemed to have moved between `d-group` and `d-group-2`.
- **Cause.** [A DISTINCT that repeats its rows for a join](expiry-loses-rows-that-are-renewed.md) can't serve other readers, so the plan had two.
- **Fix.** A `DISTINCT` with several readers repeats nothing, and its input renews the join as a second flow.
- **Test.** `StateTtlTest.aDistinctThatIsReadTwiceIsStillOneOperator`, which failed before.
- **Cost.** Each row of its input then also goes to the join, and is recorded there.
