# Trials of triggers harmed tables whose triggers left keys alone

**Found by** the independent check of Kafka, PostgreSQL and the lake (`outside`), by a model.

**How it showed.** The server's session grew by 40 kB an epoch. A paused leader blocked its successor's trial. A trigger that passed `NEW` to a function failed twice for each row.

**Cause.** Reprise made a copy of the table with its triggers, to predict each key. The server keeps each trigger that it has compiled, the trial ran before the writer's lock was taken, and the copy's rows had another type.

**Fix.** The trials have gone. See [keys under triggers](../triggered-keys.md).

**Test.** `TriggeredKeysTest.aTriggerThatLeavesKeysAloneRunsOnceForEachRowAndOnlyOnTheTable`.

**Cost.** Under a trigger that does change keys, more deletions and steps back are refused.
