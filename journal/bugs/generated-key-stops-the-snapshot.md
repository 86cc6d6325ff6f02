# A generated key stopped the snapshot

**Found by** the independent check of Kafka, PostgreSQL and the lake (`outside`), by a model.

**How it showed.** Every attempt failed, and said that the table's key had changed.

**Cause.** Generated columns are left out, and each cursor needs the key.

**Fix.** `submit` refuses such a table, unless it has `snapshot=false`.

**Test.** `TableWatchTest.aKeyWithAGeneratedColumnIsRefused`.

**Cost.** A table of a few rows got through before, and is now refused too.
