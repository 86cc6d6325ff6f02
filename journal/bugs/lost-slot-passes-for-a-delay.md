# A slot that the server had given up passed for a delay

**Found by** the independent check of Kafka, PostgreSQL and the lake (`outside`), by a model.

**How it showed.** The input tried again for ever, and the pipeline went on committing.

**Cause.** The check of the slot did not read `wal_status`.

**Fix.** A lost slot stops the input, as one that has gone does.

**Test.** `ChangeSourceTest.aSlotThatTheServerHasGivenUpStopsTheInput`.

**Cost.** None.
