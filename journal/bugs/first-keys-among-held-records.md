# An upgrade could give an output keys while records were held

**Found by** reading, by a model. No release had it.

**How it would show.** An operator held records behind its timers, and an upgrade gave its output its first keys. Held records have no reading positions, so any of their rows could win a key that several tasks wrote.

**Cause.** The upgrade's check reads plans. It refused a new output, but a plan did not say whether an output of JSON has keys.

**Fix.** A plan's port records that. Every upgrade is planned afresh, so the new plan always has it. The check refuses any keys behind an operator that holds records, and so does a trial that would take such records over.

**Tests.** `HeldRecordsModelTest.aHeldRecordIsTracedToItsLineAndLimitsUpgrades` failed before the fix.
