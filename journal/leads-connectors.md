# Leads about inputs and outputs

Models found these by reading 0.5.0. Those that proved real since the second landing have their own files in `bugs/`.

## Mended earlier

| Lead | How we know |
|---|---|
| Tables of one name in two catalogs pass for one place. | `Location` takes `uri` into account. It was read, and not run. |
| An error while a roll is shown brings files back. | `bugs/rolled-files-come-back.md` |
| `REPLACE TABLE` keeps the note. A renamed column of a key is added again. A tag of digits is not found. `brotli` is accepted. | `IcebergTableTest` has each, though its key is not nullable. |
| A Parquet column of JSON can pose as other columns. | `RowLines.json` parses the text first. |
| A fork, or a second input, shares a slot. | `SlotRulesTest` and `ChangeSourceTest` |
| A row that a policy refuses can't be set aside. The sink depends on `statement_timeout`, `array_nulls` and `lc_monetary`. | `PostgresSinkTest` and `PostgresSink.BEGIN` |
| A full queue holds up a server's shutdown. | `ChangeLog.add` uses the other session as it waits. It was read, and not run. |
| A lookup has the node's zone, and misses `5.0`. | `PostgresFinderTest` |
| The primary key is replaced in a snapshot. | `TableWatch.checkDefinitions` stops the input. |
| With no times of birth, a file passes for an earlier one. A batch can't replace one with only a header. | `MovedFilesTest`. If no listing sees the file go, the first is the open bug of the overwritten file. |
| `lost=` for a range reads later files. | From feature level 6 the plan lists a range's files. It was read, and not run. |

## False

| Lead | Why |
|---|---|
| Retention hides an abort from the lane that has just committed. | Its read-back is then out of range, and fails. `TornIT.norDoesItToTheSinkThatAskedForIt` passes with no change. |
| The lifecycle rule that the manual advises can lose a file. | An upload is used within an hour (`EarlyCopy`), and one that has gone is trusted for 20 hours after its mark (`Showing`, `PublishingTest`). A rule acts after 24. The guarantees contradicted the advice, and now allow it. |

The guide's recipe for an overlap was wrong, by reading, since a filter does not hold back the archive's watermark. `HistoryThenLiveIT` runs the new one. The old one was not run.

## Not tried

- A renamed output may not notice that its table has lost commits. A fork now does, as `RewindIT.aForkStopsAtATableThatHasLostItsParentsLastEpoch` shows.
- Each task of an Iceberg input keeps a connection to the catalog.
- Setting thousands of rows aside is slow, and so is a very large batch on a task with many partitions.
- `start=group` trusts another client's leader epoch. A wrong one would stop the input.
- `start=latest` begins at the high watermark, and so within a transaction that is open.
- A broker with old metadata may fail an attempt just after partitions are added.
- A `gs://` table's files go to S3. The changelog says that such a warehouse is now refused, but no test tries one.
