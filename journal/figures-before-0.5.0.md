# Figures on the way to 0.5.0

The manual had these until they were [taken again for the release](figures-of-0.5.0.md).

## Throughput

Commit `496ed0fd` and Flink 2.3 ran the [six pipelines](../bench/README.md#the-suite-beside-flink) in turn, three times, on a virtual machine of 32 AMD EPYC cores. Each engine had two cores, and the six ran side by side, with the
runs of [Freshness](#freshness) on other cores. Every operator was recorded, with no gaps, and every output was right. Times are CPU nanoseconds an event. Reprise's runs lasted only 27 to 66 s, so warming up is a large part of them.

| Pipeline | Reprise | Flink | Flink's median over Reprise's | Logs, as a share of the input |
|---|---|---|---|---|
| parcel-eta | 2,329, 2,016, 2,336 | 5,633, 4,701, 4,567 | 2.0 | 53% |
| order-ledger | 7,081, 6,370, 6,928 | 9,290, 8,799, 8,585 | 1.3 | 57% |
| visits | 4,876, 4,546, 4,879 | 11,852, 10,505, 9,903 | 2.2 | 93% |
| enrich | 4,219, 3,940, 4,172 | 7,597, 6,323, 6,411 | 1.5 | 58% |
| join | 4,938, 4,300, 5,183 | 10,864, 9,439, 9,419 | 1.9 | 119% |
| topn | 6,712, 6,917, 7,544 | 4,636, 4,115, 3,784 | 0.6 | 98% |

The geometric mean is 1.5. Each run was `bench/suite/run --only NAME --rounds 1 --scale 0.4 --work /dev/shm/s -- VARIANT`, and Flink had a heap of 10 GB.

## Nexmark in SQL

**These figures are from a loaded machine,** on three AMD EPYC cores that other work shared, so they are rough. Each engine ran one task over 4 million events from Nexmark's generator, as JSON, after an untimed run of 500,000. Reprise recorded
everything, with 5 s epochs. Flink 2.3 had mini-batches, its state on a heap of 3.5 GB, and no checkpoints. Times are CPU microseconds an event, in three alternate rounds of what `sql/oracle/run time` runs.

| Query | Reprise | Flink | Flink's median over Reprise's |
|---|---|---|---|
| q1 | 1.50, 1.36, 1.44 | 5.41, 3.99, 6.66 | 3.8 |
| q4 | 6.50, 4.87, 5.89 | 15.18, 11.34, 14.40 | 2.4 |
| q5 | 4.25, 4.04, 3.83 | 10.10, 9.43, 9.91 | 2.5 |
| q15 | 5.86, 3.62, 2.80 | 13.04, 13.27, 12.69 | 3.6 |
| q17 | 2.62, 1.91, 2.56 | 7.64, 9.37, 8.54 | 3.3 |
| q19 | 8.00, 10.65, 6.30 | 16.19, 14.58, 14.28 | 1.8 |

Their geometric mean is 2.8. With [one round of 15 more queries](sql-speed.md) it is 2.9, and the lowest is 1.5.

## Freshness

In those three rounds, `bench/freshness.py` gave four nodes of two cores 500,000 events a second. Its store is a stand-in for S3 that takes 20 to 50 ms a request, or 2 to 5 ms when it is fast. Dollars are a month's requests at Amazon's list prices. That commit had no [packs](../docs/internals/storage.md#packs), so short epochs now cost less than this.

| `--freshness` and store | Seconds until output is visible, at p99 | Dollars |
|---|---|---|
| 10 s, S3 | 7.66, 7.66, 7.61 | 165 to 209 |
| 1 s, S3 | 0.80, 0.81, 0.80 | 3,205 to 3,235 |
| 300 ms, fast | 0.36, 0.30, 0.30 | 9,341 to 9,732 |

## Recovery

Commit `b80aa04b` ran `bench/disturb.py` three times, with 4 GB of state on four nodes at 60% of their peak, and with code that nodes can keep. Three clusters shared the machine, each on its own cores.
A time limit cut three of the six clusters' runs short before their output had been checked, and two of them before the silence.

| Step | Seconds until output is fresh again |
|---|---|
| Kill | 4.8, 6.4, 5.8 |
| Kill of the leader's node | 5.3, 7.5, 3.5 |
| Silence | 5.4 |
| Silence of the leader's node | 5.6, 5.7, 7.7 |
| Upgrade of a parameter | 3.7, 2.6, 3.5 |
| Upgrade of the jar | 1.8, 2.5, 2.6 |
| Drain | 1.5, 1.5, 1.6 |
| Rescale from 12 to 16 | 1.6, 1.6, 1.5 |
| Join, nine times | 1.7 to 3.6 |
