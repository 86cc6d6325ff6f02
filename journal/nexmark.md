# Nexmark beside Flink

## The problem

Every gain in speed had been made on parcel-eta: one record type, string keys, and a large state. Six Nexmark queries were to show whether the
gains were general. The aim was a geometric mean of twice Flink, with none slower. [The result](../docs/nexmark.md) is 1.86 in elapsed time and 1.97 in CPU.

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

## What is left

async-profiler on 18M events, recorded, on four cores of the loaded machine, in ns for each input event:

| | Query 7 | Query 8 |
|---|---|---|
| Reading files | 43 | 63 |
| Decoding JSON | 77 | 83 |
| Appending to logs | 23 | 25 |
| Keyed tasks, with their share of the logs | 159 | 144 |
| All of the tasks' threads | 389 | 383 |
| Compilers, in seconds a run | 4.1 | 5.6 |

No one cause stands out, so the engine was left alone. These were seen and not tried:

- Query 7's total is a record. For each bid the task decodes the bid and the total, encodes the winner, and fingerprints the state, where Flink's heap
  holds the total as an object. Totals that are a `long`, as in queries 5 and 11, skip the objects, and those queries are over 2.6 times Flink.
- Query 8's join takes 1.8 µs for each record that reaches it, warm-up included. Half of that is adding to a key's tree and scanning the other side's.
- A file is opened for each read of 64 KB. The store's read cost 14 to 17 ns an event more than the read of the open file inside it.

## Small runs on a busy machine misled

At 18M events there, query 8 was level with Flink in CPU (10.6 against 10.7) and slower in elapsed time (4.0 against 3.7), and query 3 was level in
elapsed time. Compiling was about 40% of those runs. At 60M events on a machine of its own, the two were 1.7 and 1.5 times Flink. Size and load changed
together, so we can't say which mattered more.

That machine was not steady either: Flink's query 1 took 27, 16 and 16 s. The median of the three rounds' means would have been 2.09 in CPU time and
met the aim. The figure given is the mean of the ratios of medians, and the rounds stand beside it.

From Kafka, Reprise kept only 2.6 to 3.3 of its four cores busy, and Flink 3.9. Starting `submit` and publishing the last epoch after its commit are
on its clock and use little of the node. How much of the idle time they explain was not measured.
