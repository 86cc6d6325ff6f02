# A repair deleted a row that another writer had added later

- **Found by** the model that fixed [the deletion of earlier rows](repair-deletes-rows-that-it-never-made.md), by reading.
- **How it showed.** An application added a row to a table that the pipeline had found empty. The bug overwrote it, and `repair --apply` deleted it.
- **Cause.** Only the table's state at `submit` was known.
- **Fix.** Before it deletes a key that the fix never writes, the upgrade asks `Sink.hasOtherWriters`. PostgreSQL's sink keeps the sum of its rows' hashes in `reprise_marks`, and compares that with the table's. Iceberg's carries a property forward while only compactions come between its commits.
- **Test.** `RepairsIT.aRowThatAnotherWriterAddedLaterIsNotDeleted`, which failed before the fix. `PostgresSinkTest` and `IcebergTableTest` each have a test of the answer.
- **On the way.** Counting rows at the repair misses a foreign row that the bug has overwritten. Summing the staged keys' rows before and after each batch took 8.7 to 9.6 s for 600,000 upserts, against 3.8 to 4.7 s. So the upsert itself now hashes the rows that it replaces and writes.
- **Cost.** Those upserts take 4.6 s in place of 4.0 s, and such a repair reads the whole table once. Any change by hand leaves all those deletions to the user. A topic can't say who wrote to it, so another producer's later message still gets the tombstone.
