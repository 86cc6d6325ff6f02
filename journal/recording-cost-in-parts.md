# The cost of recording, part by part

## The problem

With packed rows and lines, recording still cost 15 to 24% at saturation, against a target of 10%. [Earlier profiles](recording-cost.md) could name only half of that, and each
gain on the unrecorded path makes the share larger.

## Method

Whole runs on a shared machine differ by more than any one part costs, and a profile blames whichever instruction waits. So a copy of the node had a switch for each part, drew one
setting at random for every three steps of a task, and added up time and events for each operator and setting. Switching every 25 ms was tried first, and was useless, because timers come
in bursts. Drawn by step, two runs of 20M scans agree to about 5 ns an operator. The switches were a few lines each and were not committed. They leave out uploads, the compiler, and what one
task does to another's cache.

Figures are ns a scan in the tasks of parcel-eta, on two cores of a busy Zen 5 machine.

## Where it goes

Each row takes one more part away. These are two runs with kernels, at 4 tasks.

| Left out | Saved so far | This part |
|---|---|---|
| Nothing: the tasks take 1,223 and 1,196 | | |
| Checksums, copies into the recorder's memory, and marks | 43, 45 | 44; 20 when the machine was quieter |
| Hashing each event's value | 80, 64 | 28 |
| Filters of keys and lines | 127, 104 | 43, of which lines are two thirds |
| Packing the trace, fired timers and anchors | 141, 132 | 21 |
| Symbols, the digest and the rest of the trace | 184, 183 | 47 |
| Packing source lines, and entries' heads | 222, 215 | 35 |

So recording is 15 to 18% of the tasks' time, and no part is over a quarter of that. At 64 tasks it was 226 of 1,548, the same share: since tasks take longer turns there, the cost of each batch no longer stands out.
A rough count of the instructions, about 900 a scan, accounts for the time. Only two waits showed in the machine code, both of a load behind narrower stores to the same bytes.

## Designs

| Design | Measured | Verdict |
|---|---|---|
| Hash each line as it is written, with no list of ends (6e5bf152) | 17 ns a line against 16 before kernels, but about 13% of its operator's time against 11% behind a kernel's printer, whose stores it waits for | Taken out again (346216bb) |
| A line's hash with one multiplication for 32 bytes, not four | No gain that showed | Not kept, as it collides more |
| Copy batches straight into the recorder's memory, without gathering 16 KB | 2 ns, which is noise | Not kept |
| No hash of state, and a check against the closing snapshot instead | 15 to 28 ns, by the switch | Not built. A difference in state could no longer be placed, and the hash is now also what checks a kernel against the code that it came from. |
| A digest for each batch | Nothing to measure | The digest needs every event's hash, and the byte that places a difference is then almost free. |
| A source's edges by reference | At most 19 of 68 bytes of the first row, and of uploads: 10 to 25 ns | Not built, since some fetches would read 35 times as much. |
| No trace in the log; derive it by a replay when it is needed | 100 to 140 ns by the switch, which would leave 5 to 7% of the tasks' time | Not built. See below. |

The last four were measured only by leaving their work out, which bounds the gain; none had a reader. Only the last of them could reach the target. A log of causes alone is enough to replay a task. But the routes say which outputs are one key's, and the filters say where a key or a line is. Without them,
fetching one key means reading its task's whole log and snapshot, and finding a line means reading all the output: minutes on a slow link, for just the epochs in which incidents are likeliest. Code that
is not deterministic could be placed only at its first differing output, and not at its event. We kept the trace, and miss the target.

## What was gained

| Change | Evidence |
|---|---|
| The steps of logging are compiled apart (528ce445) | The optimising compiler spent 1.9 s on them, mostly on one method three times over, and now 1.0 s. That is about 0.8% of two cores' first minute. |
| A stream of logs makes an object every 0.4 s, not every 0.1 (fc0d0cd3) | Over TLS, requests apart from their bodies took 98 ns a scan recorded and 65 unrecorded. The gain was not timed alone. |
| TLS encrypts from native memory | [24 of an upload's 102 ns](s3-uploads.md#encrypting-from-where-the-bytes-lie) were copies. Output gains too. |
| A filter's bits are estimated from one word in eight | Within the noise |

## Bytes at 64 tasks

Of 76.1 bytes a scan, edges took 42.9, against 37.5 at 4 tasks. A batch there has 45 to 120 rows, and a header of about 100 bytes. Lines took 20.4, traces 6.0, filters 3.9, timers 1.4, and heads of entries 1.1.
Shorter headers would save about 2, and would be paid for by unrecorded runs too.

## Fetching from a saturated epoch

A saturated epoch has the same filters and anchors as any other. With the cluster down, over 100 Mbit/s and 30 ms, on four cores of the busy machine:

| Epoch | Line to verified replay, s | `find`, MB | `fetch`, MB |
|---|---|---|---|
| 13.4M scans at saturation | 6.0 to 7.9 | 10 to 19 | 5 to 11 |
| The same with candidates read three at a time (da3681ae), in a busier minute, when `replay` alone took 40% longer | 7.8 to 9.6 | 2 to 16 | 5 to 14 |
| About 10.5M scans at 430,000 a second, with that change | 5.2 to 9.0 | 5 to 9 | 6 to 28 |
| The first epoch, with a node up | 3.6 to 4.9 | 0.01 | 0.1 |

Each row is six to eight lines. What grows is `find`, by up to a megabyte for each million scans, since each wrong "maybe" of a filter reads a segment's lines. With all candidates under way
at once, `--limit 1` saved nothing. Most of the time is three JVMs starting, and their S3 clients. An epoch of 60M scans would still miss 10 s with the cluster down, however it was recorded.

## Whole runs, at 3d5efdda

The target asks for five pairs of each row, alone on a machine. No such machines were to be had, so thirty pairs were queued on ten lanes of one quiet Zen 3 machine, with MinIO RELEASE.2025-01-20.
Each node had one core, so that an input which fits in memory lasts a minute. [Performance](earlier-figures.md#the-cost-of-recording) has the command. Odd rounds ran the recorded side first.
The series was cut off after 850 s. These are all the runs that ended, in thousands of scans a second. Each was right, and none had a gap.

| Store, tasks | Recorded | Unrecorded | Cost, by round | Log bytes |
|---|---|---|---|---|
| Directory, 4 | 538 619 710 | 781 753 789 | 31, 18, 10% | 67.9 |
| Directory, 64 | 366 441 501 | 472 512 543 | 22, 14, 8% | 75.6 to 75.8 |
| MinIO, 4 | 443 532 498 | 663 549 645, and 732 with no pair | 33, 3, 23% | 67.9 |
| TLS, 4 | 401 455 502 505 | 520 463 634 599 | 23, 2, 21, 16% | 67.9 |

Two mistakes spoiled it. There was no warm-up, and the first run in each lane was the slowest, whichever side it was: that is the 22 to 33% of round 1, and the 2 and 3% of round 2 on MinIO. The
later rounds, 8 to 23%, are the better guide. And disks of 5 GiB had been sized from runs at 4 tasks. At 64 tasks on MinIO, two recorded runs over TLS failed with a full store. The others, of both sides, never ended
and held their lanes, which is why so few rounds finished. Their logs were not kept. A full store would explain them, but we did not show that it was the cause, nor why 64 tasks need more room.

The earlier table had 15, 24, 16 and 18% on two cores, before kernels made the unrecorded side faster. So this round's changes show no gain in whole runs, except perhaps at 64 tasks.

| Other runs | Result |
|---|---|
| 80M scans, 8 cores, the machine's own disk, default epochs | 29.0 s, 2 epochs, no gap, right, 68.6 bytes a scan. `dd` wrote 4 GiB there at 1.6 GB/s. |
| order-ledger, 6M events, 4 cores, beside that run | 302.2 bytes of 560.6, no gap, right |
| 25M scans on 2 cores, with MinIO cut off for 10 s, beside those | 34.1 s, 6 epochs, no gap, right. One commit took 8.0 s. On the busy machine, earlier: 7 epochs, no gap, right. |
| 300M scans with defaults at 78fdfd52, on 4 cores and the disk of the busy machine | About 66 s, 5 epochs, 18.8 GB of logs, no gap. The input was 6M scans fifty times over, and output was freed unchecked. |
| 160M scans on 8 machines of 2 cores, with 7 more for MinIO, at 2e47e588 | 82 s, 8 epochs, no gap, right |

## MinIO at 64 tasks does not hang

Those runs never ended on disks of 5 GiB, which left a hang possible. With room to spare, on fea60c78, four runs of 30M scans on 4 cores all finished with the right output and no gap. They took 15 to 21 s each, and the
host was short of cores, so they say nothing of the cost: 1,724 thousand scans a second recorded against 2,010 unrecorded, and over TLS 1,630 against 1,403.

## Kafka's pipelines, after 0.6.0

One profile of the join, on a directory, gave recording about 12% of the node's samples. Packing the source's Avro by field had 5.7, its messages' heads 1.0, the rest of the log 2.4, and uploads 1.9. The target is still missed.

| Design | Measured | Verdict |
|---|---|---|
| Cut a record into fields and pack them in one pass | 254 and 263 ns for an impression in Avro, against 284 and 290, with the same bytes | Kept. It is about half a point of the join. |
| [Log a source by reference](paths/source-by-reference.patch) | Recording cost 5 to 11%, against 11 to 17% | Not kept, since a listed capture would die with its topic's retention. |
| [Log messages unpacked](paths/log-values-unpacked.patch) | Gains of 0.99 to 1.04, for 60 to 71% more log | Not kept |
| Guess a record's fields from the last of its length | Not built | Lists and names of varying length give each length many shapes. |
| Log a compressed batch as it came | Not built | It could save the 6.7 points of packing, but only for compressed topics. Replays would need Kafka's format and its four decompressors, and a read would have to name its part of a batch. |
