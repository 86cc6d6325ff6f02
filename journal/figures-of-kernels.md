# parcel-eta's throughput with kernels

These are the runs behind the throughput in [Performance](earlier-figures.md#throughput), taken on 6ae8a8cf in one series of 16 minutes. The machine had 32 Zen 3 virtual cores,
and most of its memory had been touched first. Every run had `--drain` and epochs of 10 s, and every run that is listed passed the checker. `*` marks two gaps.

Each lane ran its engines in another order. A lane's disk in memory was remade between Reprise and the peers, since three disks and three heaps of 16 GiB don't fit beside 44 GB of
input. Reprise's had 9, 16 and 28 GiB on 2, 4 and 8 cores, and the peers' 4, 5 and 8. There were three lanes, and two on 8 cores.

| Cores | Engine, scans | Thousands a second, by lane | Wall s | CPU s | Peak GiB | Timers prompt |
|---|---|---|---|---|---|---|
| 2 | 6ae8a8cf, 160M | 1702 1909 1756 | 94 84 91 | 185 165 180 | 1.6 | 95% |
| | Flink, 45M | 412 360 404 | 109 125 111 | 216 248 221 | 16.7 | 91-96% |
| 4 | 6ae8a8cf, 160M | 3086 3380 3191 | 52 47 50 | 201 184 195 | 1.7-2.1 | 93-94% |
| | Flink, 45M | 796 757 716 | 56 59 63 | 222 233 245 | 16.7 | 88-91% |
| | Jet, 45M | 794 688 810 | 57 65 56 | 220 249 215 | 16.2 | 6-46% |
| | 6ae8a8cf, 45M | 2354 2630 2600 | 19 17 17 | 72 63 64 | 1.3-1.4 | 93% |
| | That with `-Dreprise.kernels=off` | 2405 2274 2198 | 19 20 20 | 69 73 75 | 1.4-1.5 | 93% |
| | 2a39dcf, 45M | 1920 1926 2106* | 23 23 21 | 83 84 75 | 1.5-1.8 | 89% |
| | 2f7642b, 45M | 1392 1456 1458 | 32 31 31 | 118 116 116 | 2.0-2.1 | 89% |
| 8 | 6ae8a8cf, 160M | 6324 6742 | 25 24 | 191 179 | 2.2-3.0 | 87-88% |
| | Flink, 45M | 1686 and 1644, 1602 | 27 27 28 | 206 209 215 | 16.8 | 73-93% |

A third run on 8 cores ended, but its checker was killed, probably for want of memory, so it gave no figure. There was no time for Jet on 2 or 8 cores.

## What the figures say

Against the faster peer of each round, the medians are 4.35 on 2 cores and 3.94 on 4, and the two rounds on 8 give 3.75 and 4.21. The target of 4.5 is missed on all three. Only the
runs on 2 cores lasted a minute: that would take 200M scans on 4 cores and 400M on 8.

**Much of the rise from [2.94](figures-of-0.3.0.md) is the longer run.** That figure came from 80M scans, in 35 s. A scan costs 1,420 to 1,590 ns of CPU over 45M, and 1,150 to 1,250 over 160M, which is what a
fixed cost of about 15 CPU seconds would give. On one input of 45M, the gain over 2a39dcf is 1.23 times, where it was 1.03 to 1.11. Kernels account for 1.16 of that, by a median
whose range includes 1.
