# A slot was read from wherever it was

Covers `cdc-step-back-to-the-start-skips-changes.sh`, `cdc-step-back-to-the-start-misses-a-deletion.sh`, `fork-takes-the-slot-of-its-parent.sh`, `fork-takes-its-parents-slot.sh`, `cdc-from-latest-starts-late.sh`, `fork-cannot-carry-on-from-the-slot.sh` and `fork-misses-a-cancelled-parents-slot.sh`.

**Found by** the independent checks of PostgreSQL and of upkeep in 0.5.0, both models.

**How it showed.** Totals lost all earlier changes after a step back to epoch 1. A fork moved its stopped parent's slot, so the parent could never go on. An input from the latest change began late with no problem shown.

**Cause.** A reader with no position took any slot of its name for an earlier attempt's. No command knew that a slot is used up by reading.

**Fix.** The statement that makes a slot writes its owner and its first place to the server's log. A reader with no position takes an existing slot only if the slot still shows that message and is still at that place. `SlotRules` has `upgrade` and `fork` refuse beforehand, so a running pipeline is not stranded, and gives a fork its parent's slot. The server decodes nothing from before a slot's start, so an input whose slot waits for over a second says that it has not begun.

**Test.** The last three of `ChangeSourceTest`, which failed before the fix, and `SlotRulesTest`, which was written with it.

**What failed on the way.** Making the slot at `submit` was turned down on paper, since a refused pipeline would leave it holding the log.

**Cost.** One message in the log for each slot, and a fork reads every manifest once more. A slot that 0.5.0 made for an input that never committed has no such message, and must be dropped.
