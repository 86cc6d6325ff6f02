# Where the time goes

**On 64 machines, parcel-eta's backlog went 1.60, 1.08 and 1.39 times as fast as with 0.7.0. The target was 1.5 in each pair, so it is missed.** For most of the time that cores stood idle, they waited for one full node.
[The table of 0.7.0](where-the-time-went-in-0.7.0.md) has the method, the size and the earlier figures.

## Three pairs

The runs were made in this order on the same 64 workers and 32 MinIO servers, of two cores each. Each had 960M scans, recorded everything with no gap, and had every line right. Ours is 50908d12 with [a patch that only takes notes](paths/timeline.patch), and 0.7.0 had no patch.
The machines were virtual, and their traffic went through tunnels on their own cores. They were quicker than those of the earlier table, on which 0.7.0's code took 289 s.

| Pair | 0.7.0 | Its moves, restarts | Now | Its moves, restarts | Times as fast | Taken by the hosts, in each |
|---|--:|--:|--:|--:|--:|--:|
| 1 | 204 s | 24, 1 | **127 s** | 5, 0 | 1.60 | 5.7%, 6.5% |
| 2 | 167 s | 25, 0 | **155 s** | 6, 0 | **1.08** | 6.9%, 7.1% |
| 3 | 183 s | 27, 0 | **131 s** | 5, 0 | **1.39** | 7.5%, 6.5% |

Earlier builds of this round took 164, 141, 107, 152, 132, 173 and 112 s on those machines, and only the first was checked. So chance is worth as much as any one change.

## The table

Three figures in a cell are for half of the workers, 90%, and the last. The times above also count about 5 s in the client.

| | Pair 1 | Pair 2 | Pair 3 |
|---|---|---|---|
| **Time, and as a multiple of the limit of 47 s** | **127 s, 2.7** | **155 s, 3.3** | **131 s, 2.8** |
| Bytes a scan to the store: output, logs, state | 137, 98, 104 | 137, 99, 104 | 137, 99, 84 |
| ***The job, in seconds since the cluster took it*** | | | |
| Tasks open | 2.6, 3.1, 3.6 | 3.2, 3.8, 4.4 | 2.9, 3.3, 3.7 |
| Input read | 105, 106, 106 | 131, 132, 133 | 111, 112, 112 |
| Last timers fired | 118, 118, 118 | 148, 148, 148 | 119, 119, 120 |
| Last uploads done | 120, 120, 121 | 148, 148, 150 | 122, 124, 125 |
| All published | 122 | 151 | 126 |
| ***The median epoch, in seconds since its barrier*** | | | |
| Its sources pass it | 0.1, 0.5, 0.7 | 0.1, 0.5, 0.8 | 0.1, 0.4, 0.7 |
| Its last operator does | 0.9, 1.0, 1.0 | 1.0, 1.1, 1.2 | 1.0, 1.1, 1.2 |
| State and output uploaded | 2.6, 3.4, 4.8 | 2.4, 3.6, 4.3 | 2.5, 3.3, 3.7 |
| Logs landed | 3.2, 4.5, 5.6 | 3.0, 4.4, 5.5 | 2.7, 4.0, 5.9 |
| Committed; published | 5.0; 11.8 | 4.8; 13.5 | 4.2; 13.4 |
| ***The workers' cores until 90% had finished, in percent*** | | | |
| Computing: tasks | 16 | 14 | 16 |
| Computing: compilers, state's files, the rest of the node | 17 | 16 | 16 |
| Sending: the node, and the network's tunnel | 7 + 8 | 7 + 8 | 7 + 8 |
| The machine's other programs and kernel threads | 11 | 11 | 11 |
| Waiting for the disk | 0.1 | 0.1 | 0.0 |
| Taken by the hosts | 7 | 7 | 7 |
| Idle | 36 | 40 | 38 |
| ***Cores with no task to run, in percent, and what for*** | **54** | **59** | **56** |
| A task on a node that was full or paused | 33 | 37 | 35 |
| The end of the input | 6 | 8 | 3 |
| A task that was moving | 2 | 4 | 7 |
| Checkpoints and timers | 8 | 3 | 3 |
| Others' barriers | 2 | 3 | 3 |
| Batches or credit on their way | 2 | 2 | 2 |
| ***The worker most waited for, against the median*** | | | |
| Its time for an event | 1.4 times | 2.2 times | 7.1 times, before it was left |
| Its work | 1.1 times | 0.8 times | 0.1 times |
| Taken by its host | 13% | 20% | 17% |
| The servers' cores, busy | 46% | 40% | 43% |

## Live input

**The target of 10 s at p99 under 70% load is missed in both runs, and the final build's run was worse than 0.7.0's 30 s.** Each held its load for 240 s on 200 GB of state, with no restart. The load follows a peak that is timed over only about 30 s.

| Build | Peak, and 70% of it, in millions a second | A record's wait: typical, slowest 1% | What happened | Output |
|---|---|---|---|---|
| 8b976552 | 13.7, 9.6 | 2.6 s, **23 s** | It began 37 s behind, after a task moved while merges filled the servers. In the last 190 s the worst wait was 5 s. | All 654,080 sampled lines right |
| 50908d12 | 16.8, 11.8 | **47 s, 117 s** | It did not keep up, and the worst wait was 197 s. It showed 8.5M of each second's events. Tasks moved at about 15 barriers, and the leader was handed over at least three times. | The run was ended before its check |

The load is lowered by what the hosts take, which was about 7%. The second run's logs later showed [12 handovers](bugs/slow-leader-loses-its-own-ban.md), each after a move that stopped everything. That is mended, but the run has not been repeated. Its load was a quarter higher, and over twice that of 0.7.0's run, so it may simply be more than these machines can keep up.


## The limit

The store is still the limit. A lone worker sent it 273 bytes a scan, which we did not measure again. These servers used 10.5 ns a byte, and the hosts left them 59 cores, so it is **47 s**. The earlier servers used 14 ns, which gave 64 s, and against that the runs took 2.0 to 2.4 times the limit.
For spans of 4 s, runs of this round reached 20 to 25M scans a second with the servers 70 to 90% busy. That is about the limit's pace.

## Why the last were last

The job has no tail of its own, since all wait for the slowest throughout. **The slowest is another machine every 10 to 20 s.** The five most waited for in a run took from 1.4 to 10 times as long for an event as the median. Those that were slow from the start were left after 20 to 35 s.
Some were last because they had more work. The tasks of a node that is left go to their heirs, however slow those are. In pair 2 two such heirs, which took 1.4 and 2.2 times as long, held the pace to 3 to 9M scans a second for 40 s. In an earlier run one node was given six more sources at once.

## What each change gained

Each figure is one run or one model. No change was timed alone on the final build.

| Change | By itself |
|---|---|
| [Fewer moves](slow-machines.md) | With none at all, 512M scans took 99 s in place of 132. Now 5 or 6 barriers move tasks, in place of 24 to 27. |
| [Sources move before the commit](sources-move-before-the-commit.md) | Waits for moving sources fell from 20 points of the cores to under 1, together with fewer moves. |
| [Ticks of 128 ms](packets-on-many-machines.md#ticks) | They saved a tenth of the cores and a quarter of the tasks' time, but no seconds until the next row's changes. |
| [Loans of credit, and hurried links](packets-on-many-machines.md#the-crawl) | With those ticks, a start took 9 s in place of 24, and crawls of up to 35 s after a stall ended. |
| Longer queues | 132 s in place of 152, and waits for credit on its way fell from 9 points to 2. |
| [Avoiding a slow server](packets-on-many-machines.md#the-slowest-server) | Not shown. |
| Cheaper logs | They fell from 110 bytes a scan to 99. |

## What stands in the way

| Obstacle | The measurement | What to try |
|---|---|---|
| Every task waits for the slowest node, and that keeps changing | It idles 33 to 37% of the cores. The mean pace is 7 to 9M scans a second, and the best 4 s have 18 to 21M. | Give a left node's tasks to the quickest nodes, one each. Let a quick node read part of a slow one's input. |
| A keyed task that moves stops everything until its commit | Commits take 4 to 5 s, and up to 15. One such stop took 8 s in pair 3. | Open it from its old node's memory. |
| The start | The first 20 s handle about 55M scans, while compilers take a fifth of the cores. | Keep compiled code across processes. |
| The end | 15 to 18 s pass after the input, half of them or more for timers. | |
| Bytes are dear here | The tunnel and its kernel work take as much as the tasks. | A real network may not have this cost. |

## Making it again

Apply the patch, and [pack and run](../docs/internals/benchmarks.md#one-pipeline-on-many-machines) as usual, with a meter on every machine. Then gather each machine's files in a folder of its own under `DIR`.

```sh
bench/machines meter meter.jsonl &                 # on every machine
bench/machines link 7300 NEXT_HOST                 # on all workers at once
bench/machines run ... --series wide --scans 15000000 -- ""       # or --scans 5000000 -- --shared-depots
bench/machines watch ... workers=64 state_gb=200 parallelism=128 busy=16000000 burst=500e6 hold=240 faults=0 zipf=0.7
bench/timeline/table.py DIR wide-0-node.log        # for the live run, add the two times that the watcher prints
bench/timeline/samples.py FILE.jfr...              # JFR's samples of a run on one machine
```

The live run's workers had `--memory 2g --disk 14g`. The patch notes what every task is doing each 47 ms, for 0.1% of the cores. With `-Dcalls=true` it also notes each request to the store. `table.py` follows each stopped source to the task that it waits for, and that one to the next.
