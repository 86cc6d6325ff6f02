# The figures of 0.8.0

[Performance](../docs/reference/performance.md) has this release's figures, with their method. This page has the gates and the runs that the manual leaves out.
Release 0.7.0 (`b84eb3ae7`) and `cd316a39b` took turns for three rounds, the older first. The suite had one fresh machine of 32 cores. Recovery, live input and recording shared another, on 10, 10 and 12 cores.
**That is not the release's last commit.** Later fixes, some of them to the exchange between tasks, were not timed. [An older page](earlier-figures.md) has the figures of earlier releases.

## Gates

| Gate | Result |
|---|---|
| No pipeline clearly over 10% slower than on 0.7.0 | Met. The nearest are enrich, and [topn on MinIO](#the-cost-of-recording), each at 10% by its medians. |
| The nine pipelines at 2.5 times Flink | Missed: 1.31, 1.25 and 1.26 in the rounds, and 1.29 from the medians, where 0.7.0 has 1.32. The runs were shorter than the minute that was asked for. |
| topn and exams at 1.1, and the others at 1.6 | By the medians, met by parcel-eta, order-ledger, visits, enrich and the join. Missed by the other four. |
| Recording at 10% | Missed in every round by all five that were timed |
| `live.py` at 1.15, 1.3 and 1.7 | Met in each round |
| Fresh within 4 s of a kill and 7 s of a silence | Missed in five of six kills and all three silences, as by 0.7.0 |
| Fresh within 4 s of a join | Met all six times |
| Upgrades, rescales, drains, `--freshness`, weather, Nexmark, large state, and recording with lz4 | Not timed again. The manual gives [0.7.0's figures](figures-of-0.7.0.md), and says so. |

## The suite

The command was `bench/side-by-side --scale 0.35 --seed N --limit 240 flink recorded`, with the seeds 8831 to 8833. All 132 runs were checked and right.
Times are CPU nanoseconds an event. The seed sets which engine goes first, and the first is usually slower, so compare the releases within a round.

| Pipeline | Flink, beside 0.8.0 | Flink, beside 0.7.0 | Lead of 0.7.0 | 0.8.0's time over 0.7.0's | The same, of the medians |
|---|---|---|---|---|---|
| parcel-eta | 4,710, 5,152, 4,556 | 4,326, 5,071, 4,802 | 1.40, 2.30, 1.72 | 0.87, 0.93, 1.02 | 0.96 |
| order-ledger | 12,521, 8,902, 11,320 | 12,037, 11,123, 13,091 | 1.85, 1.25, 1.94 | 1.09, 0.96, 1.03 | 1.05 |
| visits | 12,043, 12,121, 11,264 | 11,221, 13,304, 11,318 | 1.68, 2.57, 1.92 | 0.89, 0.88, 0.97 | 0.97 |
| enrich | 8,899, 7,179, 8,080 | 8,711, 7,409, 8,645 | 2.43, 1.48, 2.33 | 1.14, 1.00, 0.97 | 1.10 |
| join | 10,130, 11,236, 10,305 | 10,151, 12,088, 10,959 | 1.42, 2.45, 1.84 | 0.85, 1.01, 1.03 | 1.03 |
| topn | 5,822, 4,354, 5,743 | 6,452, 4,921, 5,900 | 0.87, 0.54, 0.69 | 1.06, 0.98, 0.95 | 0.95 |
| exams | 5,129, 5,778, 4,204 | 4,641, 5,584, 4,914 | 0.67, 0.96, 0.80 | 0.80, 0.99, 0.95 | 0.95 |
| traces | 22,714, 23,683, 20,707 | 27,293, 24,444, 28,072 | 1.16, 1.13, 1.20 | 0.98, 1.12, 0.98 | 0.98 |
| royalties | 56,905, 62,716, 54,714 | 59,287, 46,904, 61,095 | 0.73, 0.81, 0.70 | 0.98, 1.51, 0.70 | 0.98 |
| meters | 4,073, 3,987, 3,670 | 4,260, 3,967, 4,185 | 1.95, 1.95, 2.03 | 0.89, 1.08, 0.89 | 0.94 |
| auctions | 5,954, 6,802, 5,194 | 5,879, 5,960, 4,907 | 0.96, 1.20, 0.88 | 0.84, 1.01, 0.79 | 0.90 |

Flink's code was the same beside both releases, so its columns show the noise. The host was busiest in 0.7.0's first round, which flatters 0.8.0 there. royalties ran for only 5 to 12 s, and is mostly warm-up.

An earlier pair ran `recorded` alone with the seed 5511, on `b84eb3ae7` and `1a498a665`. The whole machine's CPU seconds were 1,892, 1,620 and 1,441 for 0.7.0, against 1,542, 1,668 and 1,646.

## The cost of recording

Each half of a pair ran `bench/suite/run --only PIPELINE --rounds 1 --seed N --scale S` on two cores, with `-- '--store minio'` or `-- '--store minio --capture none'`. The seeds were 8841 to 8843.
Two pairs ran at a time, and their stores, brokers and checkers shared four cores. The figures are thousands of events a second.

| Pipeline | Scale | 0.8.0, recorded | 0.8.0, unrecorded | 0.7.0, recorded | 0.7.0, unrecorded |
|---|---|---|---|---|---|
| parcel-eta | 0.26 | 700, 586, 588 | 815, 759, 778 | 516, 625, 591 | 644, 774, 772 |
| visits | 0.21 | 336, 276, 284 | 411, 348, 356 | 325, 304, 262 | 400, 352, 313 |
| topn | 0.16 | 205, 192, 206 | 236, 232, 232 | 228, 242, 203 | 241, 259, 201 |
| exams | 0.12 | 316, 287, 266 | 404, 331, 327 | 268, 297, 251 | 324, 348, 318 |
| traces | 0.1 | 67, 70, 70 | 76, 82, 83 | 73, 79, 71 | 83, 85, 77 |

**Recording may have become dearer for topn.** It lost 11 to 17%, against at most 6% in 0.7.0, and its recorded median is 10% slower. But 0.7.0 lost 9 to 16% [when it was released](figures-of-0.7.0.md#the-cost-of-recording), and with the store in memory topn is no slower.
traces and visits lean the same way, by less. Three rounds don't settle it, and nobody has profiled it.

## Live input

The peaks were 6.57, 5.02 and 5.39 million events a second, and 0.7.0's were 5.32, 5.27 and 4.91. The figures are CPU nanoseconds an event.

| Load | 0.8.0 | 0.7.0 |
|---|---|---|
| A backlog | 1,272, 1,581, 1,448 | 1,443, 1,451, 1,512 |
| 60% | 1,275, 1,590, 1,557 | 1,485, 1,642, 1,569 |
| 30% | 1,556, 1,754, 1,642 | 1,546, 1,712, 1,722 |
| 10% | 2,003, 2,272, 2,050 | 2,160, 2,193, 2,201 |

## Recovery

The command was `bench/disturb.py ./reprise own_cores=1 steps=kill,join,kill-leader,join,silence`. Each release had 60% of its own peak.
The peaks were 3.35, 3.66 and 3.48 million events a second, and 0.7.0's were 3.87, 3.56 and 3.82. So 0.8.0's median is 9% lower, and its load was that much lighter.

| Seconds of the longest wait for output | 0.8.0 | 0.7.0 |
|---|---|---|
| Kill | 3.2, 3.4, 6.1 | 5.4, 3.0, 3.2 |
| Kill of the leader's node | 7.7, 7.6, 9.0 | 6.7, 7.7, 9.6 |
| Silence | 9.1, 9.4, 9.2 | 7.2, 9.2, 8.8 |
| Join | 2.3 to 3.1 | 2.3 to 2.9 |

After a silence or the loss of the leader, both releases took longer than 0.7.0 did [at its release](figures-of-0.7.0.md#recovery). We don't know why.

In 0.8.0's first and third runs, 2,628 of 258,144 lines and 2,615 of 295,920 were not yet out 8 s after the input had ended, when the script stopped waiting. That is a little over a second of input.
No run of 0.7.0 had this here, though one did at its release. The default freshness of 10 s is longer than that wait, which may explain it, but we did not see the lines come.
