# A change's metadata kept deleted rows

Scripts: `queries/change-time-keeps-deleted-rows.sh`, `postgres/cdc-commit-time-keeps-deleted-rows.sh`, `field/debezium-metadata-loses-deletions.sh`.

**Found by** the independent checks of queries, of PostgreSQL and of use in the field, each a model.

**How it showed.** A filter or a join that selected `op_ts` never deleted a row.

**Cause.** A retraction had the new change's metadata, so it equalled no row that had been added.

**Fix.** `TableBinder` puts a `Normalize` above every change stream that has a primary key. `Pruner` takes it out if the input is exact and no such metadata is used. Without a key the old metadata can't be found, so the column is refused.

**Test.** `ChangeStreamsTest` folds a random history with metadata, repeats and deletions that have only a key, and compares it with the table. It also upgrades a jar of 0.5.0.

**What failed on the way.** Nothing.

**Cost.** Such a query keeps a row for each key, behind a shuffle, which was not measured. Its old state is wrong, so its upgrade is refused with the advice to submit it anew.
