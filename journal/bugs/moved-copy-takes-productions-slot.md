# A copy that was restored with --moved took production's slot

- **Found by** a tester of earlier fixes, a model.
- **How it showed.** A cold copy with a secret of its own read its original's replication slot, and the original then could not go on.
- **Cause.** `--moved` skipped the checks of a copy that runs beside its original.
- **Fix.** In such a store, `--moved` is refused for a pipeline with a slot or a consumer group. A plain restore deals with both.
- **Test.** `PostgresIT.aCopyBesideItsOriginalLeavesThatItsSlotAndItsGroup` has one more assertion. It was written with the fix, and not run without it.
- **Cost.** A store that was moved and given a new secret at once needs a plain restore for such pipelines.
