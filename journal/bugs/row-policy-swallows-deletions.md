# A row policy swallowed deletions

**Found by** an independent check of SQL, clients and connectors, by a model.

**How it showed.** With no policy for `DELETE`, deleted rows stayed, and the output went on.

**Cause.** PostgreSQL raises an error at a row that may not be written, but only filters a `DELETE`.

**Fix.** Under row-level security, a deletion whose row is still there is a refused row. `submit` still takes such a table, since many pipelines never delete.

**Test.** `PostgresSinkTest.aDeletionThatAPolicyFiltersIsRefused`.

**Cost.** One more lookup for each deletion under policies. A trigger that only marks rows as deleted is refused there too.
