# A keyed table with children got a key twice

**Found by** an independent check of SQL, clients and connectors, by a model.

**How it showed.** A trigger put rows in a table that inherits, and each update added another.

**Cause.** An upsert sees only the parent's index.

**Fix.** A keyed table that has children is refused, at `submit` and at each load.

**Test.** `PostgresSinkTest.aKeyedTableIsRefusedOnceAnotherInheritsFromIt`.

**Cost.** A running pipeline with such a table stops until the children are detached.
