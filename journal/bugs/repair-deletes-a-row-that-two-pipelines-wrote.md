# A repair deleted a row that two pipelines wrote

- **Found by** a tester of earlier fixes, a model.
- **How it showed.** Two pipelines wrote the same row to PostgreSQL, and `repair --apply` of one deleted it.
- **Cause.** Writing a row as it already is adds nothing to the checksum.
- **Fix.** Any other publisher's checksum counts as another writer. Ignoring those that predate a `TRUNCATE` was considered, but nothing says whether their publisher has written since.
- **Test.** `PostgresSinkTest.anotherPublisherIsNoticedThoughItChangedNothing`. It was written with the fix, and not run without it.
- **Cost.** A repair also leaves its deletions to the user if an earlier pipeline wrote the table before it was emptied.
