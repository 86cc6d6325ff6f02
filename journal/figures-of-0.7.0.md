# The figures of 0.7.0

The manual still had 0.5.0's figures. [Performance](../docs/reference/performance.md) has the method, and those of this release's that [0.8.0](figures-of-0.8.0.md) did not time again. This page has the other tables, the gates, and what went wrong.
Each benchmark had a fresh machine. A commit names the product's code, to which only the benchmarks' own changes were added. **None is the release's last commit,** since fixes went on landing.

## Gates

| Gate | Result |
|---|---|
| The nine pipelines at 2.5 times Flink | Missed: 1.23 and 1.29 in the whole rounds, and 1.29 from the medians, where 0.6.0 has 0.95. The runs were shorter than the minute that was asked for. |
| topn and exams at 1.1, and the others at 1.6 | Met by parcel-eta, visits and the join. Missed by the other six. |
| Recording at 10% | Missed by six of nine, and by four of five with lz4 |
| `live.py` at 1.15, 1.3 and 1.7 | Met in each round |
| Half of Flink's CPU time, live from Kafka | Not timed |
| Each `--freshness` in the manual | Met in each round, with output to a folder |
| Nexmark at 3, and no query under 1.5 | Missed: 2.8 and 2.9. q9 and q19 were each under 1.5 once. |
| Weather at 10 s, and at 15 s with a kill | Met [earlier in the round](balancing-by-small-steps.md#at-full-size), and not timed again |
| Fresh within 4 s of a kill and 7 s of a silence | Missed in five of six kills and all three silences |
| A returning node has work in 3 s, a move's hold-up, and 40 small pipelines | Not timed again |
| Eight workers, and 32 machines | Missed or not shown, on [separate machines](separate-machines-after-0.6.0.md) |
| Large state at a third of Flink's CPU time | Met in nine of ten paired runs. The tenth gave 2.997. |
| Large state's cliff, recovery, incidents, retention and bill | Not timed again. [The third landing](growth-after-0.6.0.md#gates) missed most of them. |

The manual lost the figures of 0.5.0 that were not timed again: Jet, the way from a line to its replay, 2,000 idle pipelines, a parallelism of 1,024, the simulated fleet, scaling by itself and the pause in a roll.

## The suite

`bench/side-by-side --scale 0.35` ran [the suite](../bench/README.md#the-suite-beside-flink) on backlogs, with two cores for each engine, new input in each round, and the store in memory. All of Reprise's output was right, with no gaps.
The runs lasted 5 to 64 s, and include the JIT's warm-up. These nine pipelines have all been profiled while Reprise was made faster, and were timed at `d25cf06f`.

| Pipeline | CPU nanoseconds an event | Lead | Median lead of 0.6.0 |
|---|---|---|---|
| parcel-eta | 2,196, 2,112, 2,721 | 2.31, 2.28, 1.81 | 1.74 |
| order-ledger | 7,359, 7,393, 6,757 | 1.35, 1.27, 1.68 | 1.51 |
| visits | 4,806, 4,577, 5,702 | 2.61, 2.70, 2.01 | 2.24 |
| enrich | 4,620, 4,536, 3,681 | 1.50, 1.45, 2.51 | 1.73 |
| join | 5,388, 4,594, 7,010 | 2.13, 2.51; Flink failed once | 1.83 |
| topn | 8,824, 7,637, 8,316 | **0.53, 0.61, 0.71** | 0.49 |
| exams | 5,247, 5,031, 6,741 | 0.99, 1.00, 0.76 | 0.45 |
| traces | 23,397, 24,834, 21,802 | 0.82, 0.86, 1.24 | 0.44 |
| royalties | 86,051, 85,143, 70,761 | 0.58, 0.68, 0.84 | 0.36 |

**The medians' geometric mean is 1.3, where the target is 2.5 and the goal is 4.** The last four, which keep collections in their state, are no faster than on Flink. Only the last three have clearly gained since 0.6.0.

Two more pipelines were written last, and **nobody has tuned for them.** They ran at `897269ea` with `--scale 0.5`, at the same moment as Flink, for 16 to 36 s.

| Pipeline | CPU nanoseconds an event | Lead | Lead of 0.6.0 |
|---|---|---|---|
| meters | 1,612, 1,708, 1,558 | 1.85, 2.31, 2.00 | 1.75, 2.07, 1.83 |
| auctions | 3,862, 4,154, 4,242 | 1.28, 1.38, 1.10 | 0.28; two runs were out of time |

Times are CPU nanoseconds an event. Each engine's rounds had their own input, on which Flink ran too.

| Pipeline | Flink, beside 0.7.0 | 0.6.0 | Flink, beside 0.6.0 | 0.7.0's peak MiB |
|---|---|---|---|---|
| parcel-eta | 5,064, 4,808, 4,936 | 2,300, 2,782, 2,658 | 5,948, 4,686, 4,633 | 1,302 |
| order-ledger | 9,934, 9,423, 11,339 | 10,243, 7,195, 7,159 | 10,712, 13,575, 10,784 | 1,132 |
| visits | 12,563, 12,376, 11,487 | 4,744, 6,444, 5,279 | 14,836, 11,721, 11,823 | 1,064 |
| enrich | 6,923, 6,567, 9,233 | 6,247, 4,026, 4,340 | 7,454, 8,089, 7,500 | 1,721 |
| join | 11,484, 11,553, failed | 6,399, 6,422, 5,867 | Failed, 10,941, 11,512 | 2,024 |
| topn | 4,683, 4,621, 5,933 | 11,930, 8,370, 9,494 | 5,483, 5,044, 4,689 | 597 |
| exams | 5,194, 5,053, 5,131 | 12,712, 10,073, 10,688 | 5,731, 4,433, 4,849 | 411 |
| traces | 19,293, 21,381, 26,929 | 53,365, 42,992, 41,540 | 25,508, 19,087, 18,484 | 668 |
| royalties | 49,761, 57,667, 59,573 | 169,866, 142,146, 132,433 | 60,953, 50,810, 55,907 | 408 |

Whichever engine goes first is usually slower, by up to a third. So the later benchmarks ran their pairs at the same moment.

royalties is mostly warm-up at that size. With seven times the input, Reprise took 21,287, 17,780 and 23,700 ns, for leads of 0.94, 1.08 and 0.75.

**Flink's join fails in its Kafka source,** with "No current assignment for partition". We had suspected the broker's small heap, but the broker logged no error. It may be that aligned watermarks pause a partition that has already ended.
Reprise's one failure of the third landing did not recur in 15 runs of the join, and its cause is still unknown.

## Pipelines that nobody tuned for

All nine had been profiled, so a model that had not read the engine wrote meters and auctions. It had read the manual's advice on speed. Nobody has profiled them.

In the first three rounds, meters' checker expected other names for the output's fields, and refused the same output from Flink and from both releases. The fields were renamed, and its merges now leave their arguments alone, as `Aggregate` asks.
In those rounds the engines took turns on auctions. Flink took 5,232, 3,715 and 3,836 ns, and 0.6.0 took 17,870, 15,113 and 16,069. The new code took 3,106 and 3,587, and gave no figure in the first round, most likely for the time limit.

[The table above](#the-suite) has the next three rounds. Beside the new code, Flink took 2,980, 3,952 and 3,111 ns on meters, and 4,937, 5,717 and 4,665 on auctions.

## The cost of recording

At `72d37817`, each pipeline ran twice at the same moment on MinIO, with everything recorded and with nothing. The runs lasted 10 to 40 s, and all were right.

| Pipeline | Throughput lost, in percent | With lz4 in Kafka | Log bytes an event |
|---|---|---|---|
| parcel-eta | 27, 20, 16 | | 90 |
| order-ledger | 13, 12, 28 | | 319 |
| visits | 17, 18, 21 | 27, 18, 7 | 176 |
| enrich | 10, 5, 11 | 12, 8, 11 | 110 |
| join | 8, 1, 6 | 16, 18, 13 | 103 |
| topn | 15, 9, 16 | 17, 14, 9 | 98 |
| exams | 13, 15, 28 | | 73 |
| traces | 6, 5, 14 | 9, 6, 4 | 151 |
| royalties | 14, 12, 2 | | 139 |

**The medians are 6 to 20%, and the target is 10%.** Only traces meets it with and without compression.

## Live input

`bench/live.py` feeds four nodes of two cores at a share of their peak, and compares an event's CPU time with that in a backlog. At `72d37817` all output was right. Release 0.6.0 ran earlier, on another machine of the same kind.

| Load | Times a backlog's cost | Release 0.6.0 | Target |
|---|---|---|---|
| 60% | 1.06, 1.04, 1.04 | 1.44, 1.41, 1.26 | 1.15 |
| 30% | 1.12, 0.90, 1.12 | 2.07, 2.05, 1.93 | 1.3 |
| 10% | 1.31, 1.18, 1.34 | 4.52, 3.88, 4.20 | 1.7 |

## A full disk spoilt three rounds

Live input, the faults and large state first ran together on one disk. In each round of the new code, the stand-in store's own logs had torn lines, so the scripts failed before their checks.
We think that the disk was full. When two of the three were moved to memory, all passed, and as little as 5 GB was still free.

The unchecked runs of `live.py` gave 1.31, 1.07 and 1.12 at 60%, 1.51, 1.17 and 1.12 at 30%, and 1.66, 1.68 and 1.45 at 10%. The host was busy in the first and the last.
Four runs of large state finished: SQL's dedupe at 7.82 µs, parcels at 11.38 and 13.42, and the join at 18.74. Flink ran once on that machine, and took 20.4, 21.1, 36.2, 78.5 and 30.6 µs for the five, in the manual's order.

The figures of freshness are from those rounds, and were checked. Release 0.6.0 had 7.85 and 7.88 s by default, 0.81 and 0.88 s for 1 s, and 0.26 and 0.37 s for 300 ms.

## Recovery

`bench/disturb.py own_cores=1` gives four nodes two cores each, 4 GB of state and 60% of their peak, so a loss takes a quarter of the cores. At `72d37817`, with the nodes' disks in memory, no line was wrong.
Output is fresh when it is within a second of its usual age. A planned change counts from its switch, since output goes on while it is prepared.

| Step | Seconds until output is fresh again | Longest wait for output | Target for the first |
|---|---|---|---|
| Kill | **9.3**, 3.6, **11.0** | 5.6 | 4 |
| Kill of the leader's node | **12.3, 10.3, 10.8** | 7.1 | 4 |
| Silence | **16.5, 10.4, 11.5** | 6.8 | 7 |
| Upgrade of the jar | 3.6, 1.6, 2.4 | 3.0 | 4 |
| Rescale from 12 to 16 | 2.6, 1.6, 1.6 | 2.9 | 4 |
| Drain | 0.7, 0.4, 0.4 | 3.0 | 4 |
| Join, nine times | 0.2 to 0.7 | 4.6 | 4 |

Release 0.6.0 was fresh 4.6, 5.7 and 6.9 s after a kill, 10.3 and 11.3 s after a silence, and 10.4 s after a kill of the leader's node. Two of its runs ended early and unchecked, at a join that had no effect.
It ran on another machine, so this does not show that the new code is slower, but it shows no gain after a loss. Joins did gain, from 2.5 to 8.6 s to under 1 s.

In the new code's second round, 854 of 405,552 lines were not yet out 8 s after the input had ended, when the script stopped waiting. The last step had drained a node and then killed it. We don't know when they would have come.

Under `bench/weather.py` with a kill, release 0.6.0's output waited 41.9, 65.4 and 73.4 s at p99, and the new code's 8.8, 8.1 and 4.4 s.

## Nexmark

Times are CPU microseconds an event, at d25cf06f, with Nexmark's commit 6b3646c. Six JVMs of two cores each had two to five queries.

| Query | Reprise | Flink | Lead |
|---|---|---|---|
| q0 | 1.62, 1.16 | 4.65, 4.18, 6.00 | 2.87, 3.60 |
| q1 | 1.46, 1.30 | 4.47, 4.38, 5.21 | 3.06, 3.37 |
| q2 | 1.24, 1.06, 1.53 | 4.96, 5.15, 6.45 | 4.00, 4.86, 4.22 |
| q3 | 1.70, 1.57, 1.88 | 5.42, 4.53, 6.31 | 3.19, 2.89, 3.36 |
| q4 | 3.34, 3.04, 4.11 | 8.42, 7.97, 10.31 | 2.52, 2.62, 2.51 |
| q5 | 4.01, 3.19, 4.29 | 7.47, 7.96, 9.23 | 1.86, 2.50, 2.15 |
| q7 | 4.21, 3.86 | 10.09, 8.18, 11.57 | 2.40, 2.12 |
| q8 | 2.09, 1.62 | 6.04, 4.83, 6.49 | 2.89, 2.98 |
| q9 | 5.97, 6.36 | 10.49, 9.14, 14.05 | 1.76, 1.44 |
| q10 | 1.23, 1.27, 1.57 | 4.87, 4.31, 6.22 | 3.96, 3.39, 3.96 |
| q11 | 2.51, 1.66 | 7.68, 6.02, 9.07 | 3.06, 3.63 |
| q12 | 2.07, 1.62 | 5.99, 4.34, 7.46 | 2.89, 2.68 |
| q13 | 2.26, 1.83 | 7.56, 6.38, 8.86 | 3.35, 3.49 |
| q14 | 1.22, 1.14 | 4.91, 3.78, 5.61 | 4.02, 3.32 |
| q15 | 3.55, 3.03 | 7.44, 6.19, 10.25 | 2.10, 2.04 |
| q16 | 5.75, 5.21 | 23.47, 21.58, 29.34 | 4.08, 4.14 |
| q17 | 1.93, 2.01 | 5.08, 5.03, 7.63 | 2.63, 2.50 |
| q18 | 2.45, 2.44 | 5.36, 6.29, 8.63 | 2.19, 2.58 |
| q19 | 4.65, 4.45, 6.25 | 7.26, 6.78, 9.18 | 1.56, 1.52, 1.47 |
| q20 | 4.15, 4.00, 5.69 | 7.08, 8.32, 10.17 | 1.71, 2.08, 1.79 |
| q21 | 2.07, 1.84, 2.72 | 8.32, 7.95, 9.95 | 4.02, 4.32, 3.66 |
| q22 | 1.38, 1.11, 1.70 | 5.95, 5.39, 7.13 | 4.31, 4.86, 4.19 |

Three of the six JVMs failed in the third round, and their messages were lost. Three later runs of all the queries in one JVM, at 72d37817, each stopped in the untimed run with "no cluster is up".
The timer connects as soon as it has started its node, and the disk was busy. That may be a race in the timer, and has not been looked into.
