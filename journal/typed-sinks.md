# Typed rows for sinks, and the PostgreSQL sink

## The problem

A sink got encoded messages with no schema. A trial as a new user had to write its own exactly-once sink for one table, and a lake could not be written at all.

## How a sink gets rows

| Option | Verdict |
|---|---|
| Stage rows in a binary form | Not built. `find`, `trace`, `try`, corrections and kept tests all read staged lines, and each would have needed a second reader. |
| A new `Encoding` for rows | Not built. About twenty switches treat "no encoding" as JSON, and a plain `writeTo` could not have gone to a table. |
| Keep staging JSON, and put the schema and key on the plan's port | Chosen. No tool changed. A keyed row is a message whose key is the JSON of its key's columns, so the comparison of keyed outputs already worked. |

The price is that each row is printed and parsed again. That was about a quarter of the Java samples in an append.

Folders still don't go through `Sink`. Their early copies are made before the commit, from a task's buffers, and their marks vouch for other sinks. To port them, `PreparingSink.prepare` would have to be callable before the commit,
and `Marks` would have to carry what was read of followed files. Kafka uses the interface, but three checks of outputs still test for its scheme: `NodeOutputs.fetch`, `KafkaRedirect` and `OutputTables`.

## Rows that can never be written

One decimal that was too large stopped a Parquet or Iceberg output after its epoch had committed, where no fix to the code could reach it. So did a time out of range, and a partition's value that was too long for a name.

| Option | Verdict |
|---|---|
| Each task opens the sink and has it try each row | Not built. Tasks could not start while a catalog or a database was away, and each row would be parsed twice. |
| Set such rows aside, as PostgreSQL's sink can | Not built. The row is then missing, and a folder has no place for it. |
| The sink states its limits at submit, and the plan keeps them | Chosen. A crash then replays with no sink. The price is that a widened column needs an `upgrade`. |

Replays of captures, `try` and `repair` don't enforce the limits, since a fix may be meant for a wider column. Code that catches the failure would then replay differently, so the task throws it again at the barrier.
A scan of the row's JSON passes values that are far from any limit, and only the others are decoded. On a loaded machine, that scan took 130 ns for a row of 120 bytes; no whole pipeline was timed. Iceberg needed no limit on partitions: a file whose folder's name would be too long just goes in none.

## Fencing

The marker of the last epoch is compared and set in the transaction that writes the rows. That is safe, but a leader that is paused inside its transaction holds the lock, and its successor would wait for ever.
An idle timeout does not cover a session in `COPY`. So each writer ends the session that holds the output's advisory lock. A zombie can do the same to its successor, which costs one retry.

## Speed

`bench/postgres/run` reads JSON files of six columns, with Zipf's keys, and writes one table on PostgreSQL 15. Times are the engine's whole CPU in µs a row, with reading, recording, compiling and collecting.
**The machine was shared, with a load of 20 to 100 on 32 cores, and each line is one run**, so small differences mean nothing.

| Design | Rows | Append | Upsert | The server's, for each |
|---|---|---|---|---|
| Hold 16 MB of rows, reduce them by key, and copy them | 2M, profiled | 9.6 | 7.0 | 1.5, 3.7 |
| Stream rows into `COPY`, skip superseded lines before decoding, and parse the usual times without a formatter | 2M, profiled | 7.5 | 5.1 | 2.0, 2.3 |
| Also write numbers and times straight to the buffer; a longer warm-up | 4M | 4.6 | 2.6 | 1.8, 2.5 |
| Flink 2.3 with its JDBC connector 4.0, batches of 50,000, `reWriteBatchedInserts`, at least once | 4M | 8.7 | 7.8 | 5.6, 6.9 |

The changes within a line were not timed apart, but the profiles separate the first two. Held rows survived young collections: the collector took 14.3 s before streaming and 5.6 s after.
`DateTimeFormatter.parse` had 223 of 706 samples, and its replacement 20 of 870.

That is 1.9 times Flink for appends, which misses the aim of 2, and 2.9 times for upserts. With the server's CPU, it is 2.2 and 2.8.

Rows are held only after the server has refused a batch. The batch is then read again unreduced, and halved until one row fails alone. So two rows that swap a unique value by way of a third are not refused.

## Left to try

- Check limits in the generated JSON writer, which has each value at hand, in place of scanning its text.
- Read a staged line's fields straight into a row, with no Avro between. That step had 208 of 870 samples.
- `COPY` in binary, which would spare the server's parsing. It needs an exact encoder for each column's type.
- All rows pass through the leader and one connection. Nodes could each fill a staging table in `prepare`, for the leader to merge.
- Lookups make one query for each question. Waiting questions could share one, by `unnest`.
