# A deletion found no row under a trigger, and nothing said so

**Found by** reading, as a limit of the trials.

**How it showed.** If a trigger made the key of other columns and no note said who wrote the row, the deletion missed it.

**Cause.** A deletion that found no row passed unless a note contradicted it.

**Fix.** Once triggers have changed a key, such a deletion is refused, and so is a step back that would have to guess. See [keys under triggers](../triggered-keys.md).

**Test.** `TriggeredKeysTest.aDeletionOfARowThatNoNoteExplainsIsRefused`.

**Cost.** A deletion of a key that never had a row is refused there too.
