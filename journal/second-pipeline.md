# A second pipeline, and runs that can resolve 10%

## The problem

Every figure came from parcel-eta, whose lines are flat and alike, so a row format or a parser could suit it and nothing else. And the
cost of recording came from three runs of 24 s, whose losses were 20, 6 and 3%.

## order-ledger

[Its input](../examples/order-ledger/README.md) is meant to be awkward where real input is. Three JSON dialects are mixed in each
partition, `@type` is first in some lines and last in others, ids are random UUIDs, and decimals differ in scale. The pipeline is
plain: it sends whole events to its first operator, and keeps `BigDecimal`s and lists in state. Flink's version is not plain: it has cents,
packed baskets, lazy timers, a combiner and its own reader of times.

The first figures are single runs on four cores of a machine that was overloaded with other work, so only their rough ratio and their
bytes mean anything. All output was right, and there were no gaps.

| Events, epoch | 2a39dcf, recording everything | Flink | Log bytes for an event of 561 |
|---|---|---|---|
| 6M, 5 s | 246,000 a second | 248,000 | 845 |
| 8M, 10 s | 267,000 | 250,000 | 844 |

So the lead of 2.6 times on scans is about none here. Flink's 15 µs of CPU an event looked like a mistake in its tuning, but a profile is led by its own timer
heap (12%) and state map (11%), and collections took 1 s in all. The combiner has not been timed against `--plain`.

## Making long runs fit

A minute at 5M scans a second is 51 GB in and 39 GB out, before logs, and the old checker wanted 340 bytes a scan, or 102 GB.

| Option | Verdict |
|---|---|
| Compress the input in memory | Not built: the reader's core would pay to expand it. |
| Generate just ahead of the reader | Not built: every run would need its own generator, where a stored input is shared. |
| A short `--retention` | Not built: an epoch that has expired no longer says whether it was whole. |
| Check by a digest of expected lines | Not built: there is no one right output, and a digest can't locate a fault. |
| **Check and delete output as it appears, and purge each capture once it has been seen listed** | Built as `--drain`. Purges fall mostly on the recorded side; what they cost is not measured. |

The checker's rules are the same, but it now maps one saved index of the input, and keeps 28 bytes a scan for each run.

| On 32 idle cores, to tmpfs | Generating | Indexing | Index |
|---|---|---|---|
| 160M scans, 27 GB | 18 s | 34 s | 7.1 GB |
| 30M order events, 17 GB | 141 s for both | | 4.0 GB |

The second is slow: it kept only eight cores busy. Numbering 30M UUIDs in one `ConcurrentHashMap` is the suspect.

A checkout's launcher uses `REPRISE_JAR` if that is set, and the benchmarks set it. `--checkout` has to unset it, or it would time this build
under the other's name.
