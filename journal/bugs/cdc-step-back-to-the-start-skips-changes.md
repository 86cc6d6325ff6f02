# A slot was read from wherever it was

Covers `cdc-step-back-to-the-start-skips-changes.sh`, `cdc-step-back-to-the-start-misses-a-deletion.sh`, `fork-takes-the-slot-of-its-parent.sh`, `fork-takes-its-parents-slot.sh`, `fork-cannot-carry-on-from-the-slot.sh` and `fork-misses-a-cancelled-parents-slot.sh`.

**Found by** the independent checks of PostgreSQL and of upkeep in 0.5.0, both models.

**How it showed.** Totals lost all earlier changes after a step back to epoch 1. A fork moved its stopped parent's slot, so the parent could never go on.

**Cause.** A reader with no position took any slot of its name for an earlier attempt's. No command knew that a slot is used up by reading.

**Fix.** `SlotRules` has `upgrade` and `fork` refuse beforehand, so a running pipeline is not stranded, and gives a fork its parent's slot.

**Test.** `SlotRulesTest`, which was written with the fix and not run without it.

**What failed on the way.** A reader with no position was also made to check the slot's owner and first place, by a message in the server's log. Six cases of `ChangeSourceTest` then failed at that check, so it was taken out. A restored store that has no commit can therefore still take a moved slot. A hold-up for a slot that waits did not cure `cdc-from-latest-starts-late.sh`, which stayed open. [A later fix](cdc-from-latest-starts-late.md) mends both.

**Cost.** A fork reads every manifest once more.
