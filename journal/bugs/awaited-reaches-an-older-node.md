# An older node took `awaited=` for part of a path

**Found by** the check of the core and the tools, a model.

**How it showed.** Submitted to nodes of 0.6.0, a table's input failed with "was deleted before all of it had been read", and every record was published against the empty table.

**Cause.** The new option had no feature level.

**Fix.** It is refused below level 7, where no input waits for a table anyway.

**Test.** `InputUrlTest.anEarlierLevelRefusesAwaited`. The failure was seen on real nodes.
