# The speed of SQL

## The problem

Nexmark stood at 1.4 times Flink for each CPU-second, against a gate of 3. All figures here are from three cores of a heavily loaded machine, where repeats differ by up to a factor of two.

## Most of the gap was the measurement

The timer had run Reprise without a node's JVM flags, with a profiler on, and on 1.5 million short events of our own. It now uses those flags and Nexmark's own generator, whose lines are about 300 bytes.
With 4 million events, the geometric mean of 21 queries is 2.9, so **the gate is not met,** though the difference is within the noise. The build from before the changes below gets about 2.7 on the six
queries where the new one gets 2.8. So the rise from 1.4 is almost all a change of method, and no gain.

[Another entry](figures-before-0.5.0.md#nexmark-in-sql) has three rounds of those six. These had one round, in CPU µs an event:

| Query | Reprise | Flink | Flink's median over Reprise's |
|---|---|---|---|
| q0 | 1.73 | 4.31 | 2.5 |
| q2 | 0.96 | 3.32 | 3.5 |
| q3 | 1.31 | 3.77 | 2.9 |
| q7 | 7.59 | 17.78 | 2.3 |
| q8 | 2.29 | 4.42 | 1.9 |
| q9 | 12.85 | 19.79 | 1.5 |
| q10 | 0.97 | 5.13 | 5.3 |
| q11 | 2.28 | 7.51 | 3.3 |
| q12 | 2.20 | 7.16 | 3.3 |
| q14 | 1.81 | 5.41 | 3.0 |
| q16 | 8.03 | 41.39 | 5.2 |
| q18 | 4.55 | 11.45 | 2.5 |
| q20 | 9.31 | 16.91 | 1.8 |
| q21 | 2.49 | 8.04 | 3.2 |
| q22 | 1.30 | 7.33 | 5.6 |

Flink's heap of 3.5 GB may have cost it time in q9, q16, q18 and q20. It filled that heap in q23, which is left out; Reprise took 25.3 there. Flink refuses q6, and has no lookup in a file for q13. Here q10 discards its rows.

## What was changed

| In the profile | Change |
|---|---|
| Timestamps were made into strings and parsed again. | The skeleton gives them as numbers, unless errors are ignored. |
| Nested rows were rebuilt for one field. | Fields are read from the wire record. |
| Strings with escapes took 11% of q0's source. | They are copied by the run. |
| Nullable numbers went through a general coder, and their keys were never inline. | Codecs and keys spell them out. The bytes are the same, so no null mask was needed. |
| Every SQL jar names `watermark`, so on one ordered input every operator's batches were cut at each rise. | A script says which operators ask only whether a row is late. |
| `DATE_FORMAT` took 9% of q17's source. | It remembers its last text. A regular expression remembers its last match. |
| Sessions and clock windows sought in a sorted map for each row. | The open totals are the key's value. This one was read in the code, and not profiled. |
| `DISTINCT` kept an entry for each value. | Neighbouring whole numbers share one. |
| A blackhole was sent each replaced row. | It takes upserts, as Flink's does. |

They were timed only together, and not each by itself. Each figure is one run.

| CPU µs an event | q0 or q1 | q4 | q5 | q15 | q17 | q19 |
|---|---|---|---|---|---|---|
| Before, profiled, a JVM each | 1.92 | 6.91 | 5.86 | 5.99 | 3.97 | 11.44 |
| After, likewise | 1.58 | 8.30 | 5.01 | 4.97 | 3.04 | 8.79 |
| Before, all in one JVM | 1.41 | 5.77 | 4.27 | 4.25 | 2.51 | 9.11 |
| After, likewise: the median of three | 1.44 | 5.89 | 4.04 | 3.62 | 2.56 | 8.00 |

That is 5 to 15%, which is within the noise, and the later builds also have other changes to the engine. A wrong guess was that boxes and pacing were large: the profiles after were as flat as before.

## Where the time goes

In a profile of q4's whole JVM, the JIT had 40% of the samples, keyed tasks 21% and the source 11%. Within the keyed tasks, the join and its commits had over half, mostly in appending a bid to a list.
In q19, a third of keyed time went on reading the rows whose ranks move, and a sixth on writing the leaf again. In q15, searching the inner nodes of one large map had the most.

## Left to try, in order

1. Measure on a quiet machine, with 50 million events and a larger heap for Flink.
2. Run an aggregate or a top-N inside the join before it, when its key includes the join's. In q9, each joined row of about 700 bytes is encoded, sent and logged, and most are then dropped. It changes no cause, so replay is untouched.
3. Give a `process` all of a key's rows in one batch, so that state is loaded, hashed and written once, and updates are coalesced. The trace would give those rows one digest of state, and `keep` would have to keep them together. Not built.
4. Combine before the shuffle, for aggregators that are `Merging`. `trace` must then find a partial total's parents by running its batch again. Not built.
5. Give `DISTINCT` an operator keyed by the value, so that it is a hash lookup and spreads over tasks.
6. Keep a top-N's sort keys apart from its rows, and pass on moved rows without decoding them.
