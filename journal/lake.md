# Parquet, Iceberg and plug-ins

## The problem

A trial as a new user found that results could not reach a lake. An archive came out as 1,457 files of 13 kB, a Parquet input restarted for ever, and a folder of 10,001 files was refused.
Earlier, one new dependency had downgraded libraries in the main jar and broken gzip, so 100 MB of Hadoop and Iceberg could not go there.

## Decisions

| Question | Chosen | Not chosen, and why |
|---|---|---|
| What a plug-in is | A folder of unshaded jars, whose loader sees the JDK and the API | One shaded jar takes longer to build, and a user could not add a JDBC driver to it. |
| What a source's typed row is in the log | A line of JSON. Every tool worked with no change, and an archive and a topic share one class. | Avro with a schema would spare the printing, but needs `Format.avro()` in the code, so a URL could not choose Parquet. It was not built. |
| Pruning columns for SQL | Not done | A fork keeps its inputs' URLs, and `try` reads old captures. Either would give a newly used column as NULL, in silence. |
| Time in lake files | They hold the watermark, and are read one at a time | A watermark for each file makes sorted or compacted files late, and needs a row group of every file in memory. |
| The Parquet writer | One small shredder over the library's column writers, for folders and tables alike | Iceberg's generic writer needs a second record for each row, and changes odd column names. |
| Fencing in Iceberg | A table property, checked inside `TableOperations.commit` | A snapshot's summary expires. A REST catalog checks a commit's base only if it adds a snapshot, so each commit adds one. |
| Upserts | The leader reduces by key, and starts another snapshot of the same transaction at 128 MB | Preparing on each node was written, and taken out: a key that two tasks write would be doubled. |
| Fencing in a folder | Create-if-absent on a name made from the epoch before. No commit is deleted. | Each scheme for deleting old ones freed a name for a paused leader. |
| An empty string as a partition | Hive's folder for nulls, with a note in the file's name. A value that equals that folder's name has its first character escaped. | `depot=/` is plainer, but Spark asserts that no value is empty, so one such row would make the whole table unreadable there. |
| A million files | Up to 256 ranges of names, each with a digest | A position for each file would be in every commit. A range's files may overlap in time, so it holds the watermark unless `ordered=true` says that they don't. |

A first version of the folder took a missing draft for one that had been shown. On nodes that did not share the folder, that would have lost rows in silence. A commit now checks that it can see its files.

A tester, which was a model, found that 12,000 rows in 1,200 partitions took 33 s. The writer had kept 1,000 files open, ended the oldest to open another, and synced each in turn. It now reads its parts again for each thousand partitions, and ends 16 files at once.

## Figures

These are from a machine with a load average of about 60 on 32 cores, so they are hints. Each is one run of `bench/lake/run rows=3000000` on one core, and the engines ran minutes apart and not alternately.
They are µs of CPU for each input row, of the whole job, with Reprise recording everything. Flink 2.3 had Iceberg 1.12's runtime for Flink 2.1, since there is none for 2.3.

| Table | Writing: Flink, Reprise | Ratio | Reading: Flink, Reprise | Ratio |
|---|---|---|---|---|
| Parquet folder | 9.35, 5.09 | 1.8 | 2.91, 2.35 | 1.2 |
| Iceberg appends | 7.45, 3.46 | 2.2 | 3.70, 1.70 | 2.2 |
| Iceberg upserts | 14.75, 5.50 | 2.7 | 6.61, 1.48 | 4.5 |

Parquet ran first in each process, and so paid for more of the compiling. An earlier build on two cores, with the profiler on, was worse: 6.55 and 2.99 for Parquet, and 5.25 and 2.54 for appends.
In that profile, Parquet's column writers took 47% of the sink's time, and parsing the staged JSON 36%. In the Parquet source, printing JSON took as long as decoding the file.

A folder of 1,000,000 files of two lines, in 1,000 partitions, gave the right sums in 152 s on three shared cores. The files were hard links, so no disk was read.

## Left to try

1. Stage an output of rows in its canonical bytes, and have a source give those too. That removes one printing and one parsing each way, and is what Parquet needs to reach twice Flink.
2. Encode flat columns a page at a time from arrays, in place of the library's call for each value.
3. Compact upserted tables and expire snapshots. Prepare upserts on each node, by sharing keys out by hash.
4. Follow a table's appends, with a coordinator that names each next snapshot. Follow a folder of Parquet, whose ledger would have to count rows.
5. Put a followed folder's ledger behind the public interface. It needs a way for a source to keep state in runs and to hold a barrier.
