# Nexmark beside Flink

## The problem

Every gain in speed had been made on parcel-eta: one record type, string keys, and a large state. Six Nexmark queries were to show whether the
gains were general. The aim was a geometric mean of twice Flink, with none slower. The first result, at 51da459, was 1.86 in elapsed time and 1.97 in CPU.
[The present one](../docs/reference/performance.md) is 2.02 and 2.18.

## Sealed types had missed the generated JSON code

Nexmark's input is a sealed type of three records. Such a line went through the binary form and was scanned twice, and Reprise was slower than Flink
on four queries. 076f12e generates a reader for each case, used when `@type` comes first. CPU-seconds for 20M events, on a heavily loaded machine:

| Query | Before | After | Flink |
|---|---|---|---|
| 1 | 20 | 11 to 17 | 15 |
| 3 | 16 | 11 | 12 |
| 5 | 20 | 13 | 30 |
| 7 | 19 | 13 to 18 | 17 |
| 8 | 17 | 13 to 16 | 11 |
| 11 | 15 | 11 | 28 |

## Query 3 did not have Flink's plan

It was an interval join of a year each way, which keeps every auction, where Flink's two-input function keeps one only until its seller has come.
51da459 uses `connect` and a list. The results are the same. The two forms were not timed back to back, so no gain is claimed.

## No one cause, so several small ones

A first profile was flat, and the engine was left alone. A second look, with async-profiler on 24M events and four cores of a busy machine, split query 3's 10.4 CPU-seconds into
4.3 of compiling, 4.6 in tasks, and the rest. What all queries share was therefore worth more than any operator.

| Seen | Change | Effect |
|---|---|---|
| Loading and linking classes | [A cache of classes](node-jvm-flags.md#a-cache-of-classes-without-profiles) | 1.0 to 1.6 CPU-seconds a run |
| A loop left in the interpreter | [A flag](node-jvm-flags.md#a-loop-that-stayed-in-the-interpreter) | 1.5 s in some runs of query 8 |
| A file opened for each 64 KB, and its checksum extended by repeated squaring | Bounded files stay open (8c01696); a table of powers | Reading, from 40 to 28 ns an event |
| A sealed line's case found by a hash of its name | Generated comparisons (26c4042) | Decoding as a whole was 71 ns before and 72 after, in single profiles, so no gain is claimed |
| Query 7 decoded each pane that it passed over | Totals of numbers are skipped by counting bytes (7c7685f) | Its keyed tasks took 154 ns an event before, and 142 to 175 after: none shown |
| Query 8's busy keys | [Remembered nodes](collections.md#a-busy-key) | None shown on this query |

On the quiet machine, Reprise's median CPU-seconds for queries 1, 3, 5, 7, 8 and 11 went from 30.6, 31.8, 51.8, 47.8, 33.1 and 35.1 to 29.4, 26.0, 41.7, 41.6, 31.6 and 31.2.
Those were two series hours apart, in which Flink moved too: its query 8 went from 57.0 to 49.1, so that ratio fell. We had hoped for 2.3. Later work on keyed tasks
(1352b20, 1dfff2c) is in the Kafka figure, but the queries were not timed with it.

## Tried and not kept

| Option | Result |
|---|---|
| Sources lead each other by 32 MB instead of 128 | Query 7's keys hold fewer panes, and its keyed tasks took 2.4 and 2.8 s against 3.4 and 4.2. Elapsed time fell by only 2%, queries 5 and 8 gained nothing, and it was not measured across nodes. |
| `FreqInlineSize=120` | One run compiled for about 1 s less, and its compiled tasks took a tenth longer, which a long run would pay for ever. |
| Higher thresholds for C2 | What the compiler saved, the tasks spent in profiled code. |
| No tiers; less inlining by size or depth; fewer loop optimisations | Within the noise, or worse. |
| A cache of classes for Flink, to be fair | Query 3 took 3.50, 3.02 and 3.17 s with it, and 3.18, 3.20 and 3.43 without. |
| A Kafka lane encodes its next round while the broker takes the last (d6b3807) | 10M scans on two cores took 10.4, 10.0, 10.9 and 10.9 s against 12.6, 12.0, 12.6 and 11.0, though CPU time fell too, which suggests noise. A test of torn transactions then failed once, on a broker that had just restarted. The cause was not found, so the next commit takes it out. |

Leaving unread fields undecoded was not built: Flink's jobs decode every field, and a wrong guess at what code reads would be a wrong answer.

Flink's jobs now use the same `Event` records. Their reader, and each engine's rules for ties, stay apart, so that comparing results still checks something.

## What is left

- Query 7's hot key holds several panes, often over the 128 bytes of the state's fast path. Each bid copies, fingerprints and stores them all, even when the highest bid
  stays the same. Flink's heap compares two objects.
- Query 8 compiles for 3 to 5 s, much of it the tree's code, inlined in several places.
- A run of 1,000 events takes 0.5 s. That includes planning the job in a cold client, which Flink does before its clock starts.

## Small runs on a busy machine misled

At 18M events there, query 8 was level with Flink in CPU (10.6 against 10.7) and slower in elapsed time (4.0 against 3.7), and query 3 was level in
elapsed time. Compiling was about 40% of those runs. At 60M events on a machine of its own, the two were 1.7 and 1.5 times Flink. Size and load changed
together, so we can't say which mattered more.

That machine is not steady either: Flink's query 1 took 24, 19 and 16 s. The figure given is the mean of the ratios of medians, and the rounds stand beside it.

From Kafka, Reprise keeps about 3 of its four cores busy, and Flink 3.9. The last epoch is published only after its commit, which uses little of the node. In both series
Reprise's first run, which is also the broker's first, was by far its slowest: 38 s, and then 41 s with under 2 cores busy. We did not find out why.
