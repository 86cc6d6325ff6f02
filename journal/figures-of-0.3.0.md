# The figures of 0.3.0

These are the runs behind [Performance](../docs/reference/performance.md), which has the commands and the machine. They were taken on 49cf4eb7, against release 0.2.0,
which is 2a39dcf. Rates are thousands of events a second, in the order of the rounds, and `*` marks a run with gaps. Every finished run's output was right.
Comparisons that run their rounds at once alternate the order from lane to lane.

## Against the peers and the last release

| Case | Engine | Rates | Wall s | CPU s | Peak GiB | 49cf4eb7 over it, 95% interval |
|---|---|---|---|---|---|---|
| parcel-eta, 4 cores, 3 lanes | 49cf4eb7, 80M | 2218 2517 2172 | 32-37 | 134 119 137 | 1.8 | |
| | 2a39dcf, 80M | 2151* 2152* 1958* | 37-41 | 137 138 150 | 1.8 | 0.94-1.29 |
| | Flink, 45M | 755 715 755 | 60-63 | 232 243 232 | 16.7 | 2.35-4.08 |
| | Jet, 45M | 746 680 756 | 60-66 | 232 255 229 | 16.2 | 2.25-4.44 |
| The same on the machine's disk, 45M, 1 lane | 49cf4eb7 | 2151 1784 2248 | 20-25 | 77 91 71 | 1.6 | |
| | 2a39dcf | 2076* 1995* 2186* | 21-23 | 77 81 72 | 3.5 | 0.80-1.21 |
| | Flink | 733 665 742 | 61-68 | 240 258 234 | 16.7 | 2.46-3.36 |
| order-ledger, 2 cores, 12M, 3 lanes | 49cf4eb7 | 310 310 303 | 39-40 | 74 74 75 | 1.1 | |
| | 2a39dcf | 192 189 186 | 63-64 | 119 121 124 | 1.0 | 1.60-1.66 |
| | Flink | 210 195 212 | 57-62 | 112 121 112 | 16.7 | 1.31-1.71 |

The peers' memory is mostly their pre-touched heap. The disks in memory had 14 GiB, which may be too little for 2a39dcf's logs at this rate: with 18 GiB, below,
only one of its three runs had gaps. The runs on the machine's disk had cores 24-31, while the next table's had cores 0-23.

## The cost of recording

45M scans, 2 cores, 5 lanes. MinIO is RELEASE.2025-01-20, on the cores that no node has.

| Store, tasks | Recorded | Unrecorded | Recorded over unrecorded, 95% interval | Log bytes |
|---|---|---|---|---|
| Directory, 4 | 1066 989 1050 1029 1083 | 1249 1267 1196 1240 1155 | 0.853, 0.785-0.929 | 68.0 |
| Directory, 64 | 664 713 661 710 644 | 870 779 907 772 893 | 0.764, 0.692-0.937 | 81.7 |
| MinIO, 4 | 869* 902 854* 914 902 | 992 1083 1019 1088 1038 | 0.841, 0.827-0.876 | |
| MinIO, 64 | 608 631 588 621 560 | 741 712 732 688 750 | 0.821, 0.754-0.913 | 81.5 |

Two runs on MinIO had one gap each, and their nodes' logs were not kept. The node, its output and MinIO shared one disk of 14 GiB, which almost certainly
filled. The benchmark told MinIO to empty its trash each second, but a new server first does so after five minutes, so every purged capture stayed: 230 bytes
a scan, or 10 GB, beside two or three live epochs. With 20M scans and 5 GiB, three epochs of six were gaps because "the store is full", and one waited 240 s
to commit, until the trash went. The benchmark now empties the trash itself, and the same run has no gap and needs 3.5 GiB. The other guess, a write that MinIO
wrongly denies, can't lose a log, since the upload queue gives up only on a full store.

Over TLS, at 4 tasks, the series' time limit came before any pair was whole. Three recorded runs took 49.2, 51.5 and 51.6 s with no gaps, and two unrecorded
runs, in other lanes, took 41.0 and 45.2 s. That is like plain MinIO, but is no paired figure. A second try, on a busier host, finished no run in the 90 s that it had.

## The loop flags, and a machine that drifts

An earlier series, on 17b458d9, asked whether nodes should have these flags back: `-XX:LoopUnrollLimit=0 -XX:LoopMaxUnroll=1 -XX:-LoopUnswitching
-XX:-PartialPeelLoop -XX:-UseProfiledLoopPredicate`. It ran 80M scans on 4 cores, in 3 lanes with disks of 18 GiB. Too short a time limit cut it off before its table,
so three rounds of six are whole. Each column is the runs that started together.

| Variant | First | Second | Third | Fourth | Fifth |
|---|---|---|---|---|---|
| Recorded | 1663 1692 | | | 2033 | |
| With the flags | 1631 | | | 1995 1992 | 2158 2160 |
| Unrecorded | | 1917 2043 | 2206 | | |
| 2a39dcf | | 1576 | 1735 1656* | | |

Read round by round, the flags gain 20% or lose 20%. But everything sped up by that much from the first column to the fourth, and within a column the flags
change the rate by under 4%, for the worse. So they stay out. The drift may be the first touch of a fresh virtual machine's memory, so the later series touched
most of it first. Their order still shows: at 64 tasks, the rounds that ran unrecorded first have the lowest cost.

## What the figures say

On parcel-eta, a fifth of the log bytes (68 for 332) bought runs without gaps, and no speed that three rounds can resolve. On order-ledger the gain is 1.6 times.
The cost of recording misses its target of 10% in every median. Nexmark was not run.

## From a line to its replay, at saturation

`bench/fetch --in in --samples 3` ran on fea60c78 with 30M scans, on a quiet machine. Each cell has the seconds for three lines. An earlier run of the same command gave 3.6 to 5.0 s with a node up, and its times with the cluster down were not kept.

| Line | Cluster down | Node up |
|---|---|---|
| An ordinary depot's | 8.36, 8.09, 6.60 | 4.74, 4.03, 3.87 |
| The hottest depot's | 7.98, 7.75, 8.33 | 3.89, 4.04, 4.24 |
| A parcel's | 7.00, 6.82, 6.29 | 3.98, 3.85, 3.77 |
| An ordinary lane's | 8.33, 10.26, 9.49 | 3.59, 3.78, 3.84 |
| Found by its scan id alone | | 4.65, 5.38, 4.66 |
