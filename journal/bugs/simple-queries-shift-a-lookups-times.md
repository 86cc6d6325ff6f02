# Simple queries shifted a lookup's times

**Found by** the independent check of Kafka, PostgreSQL and the lake (`outside`), by a model.

**How it showed.** With `preferQueryMode=simple`, times came in the node's zone.

**Cause.** The settings are local to a transaction, and in that mode the driver sends each statement as its own.

**Fix.** `Sql.query` gives several statements one transaction in that mode.

**Test.** `PostgresFinderTest.itsSettingsHoldUnderSimpleQueriesAlsoAfterOneHasFailed`.

**Cost.** One more round trip for each lookup in that mode.
