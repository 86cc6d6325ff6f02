# Dropping an operator loses the records that it holds

**Found by** the check of timers, a model, before any release. **Fixed.** `HeldRecordsModelTest` covers it.

**How it shows.** An operator was renamed, with `upgrade --drop`, while it [held records](../records-held-over-a-barrier.md). Only 110 of 150 records were ever handled.

**Cause.** The sources' positions are past the held records, and `UpgradeCheck` asked about them only if the operator stayed. `--drop` gives up state, but not input.

**Fix.** Such an upgrade or fork is refused until the timers have fired, like the others that can't take held records over.
