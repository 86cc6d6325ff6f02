# A repair committed a row that no table takes

- **Found by** the independent check in `admitted/`, a model, with `repair-commits-a-row-that-no-table-takes.sh`.
- **How it showed.** `repair --apply` committed a total that its column could not hold, and the table then got nothing more.
- **Cause.** `LastValues` did check the port's limits, but those of the trial's plan, which asks no sink and so has none.
- **Fix.** It checks those of the upgrade's own plan, before any state is copied, and deletes what it had staged if it refuses.
- **Test.** `RepairsIT.aLateApplyWritesOnceAndARowThatDoesNotFitIsRefused`, which fails on 0.5.0.
- **Cost.** Each last value is parsed once more.
