# One pipeline on many machines

[The manual](../docs/reference/performance.md) has the current figures. This entry has every run, and what was changed because of them. We could get only 15 machines, so
16 and 32 workers, the fleet's ceiling on 60 nodes and the run of 1,000 nodes were not made. Why a node did half as much at 1,000 as at 15 is still not known.

## An input that can be checked

A minute on 32 machines is about a billion scans. The generator books all events on one thread, and the checker needs 73 bytes for each.

| Option | Verdict |
|---|---|
| One input in the store | Not built. It adds 170 bytes a scan to the network, and one machine must make and check it. |
| Each machine makes its own partitions | Not built. It must know beforehand which tasks it will get, and no other can take them over. |
| **One input on every machine, read once for each region** | Two bytes of each line are changed, for about 4% of a node's time with the read. Any node can read any partition. |

Regions with depots of their own make the hottest key shrink as the cluster grows, which could flatter us. So `--shared-depots` keeps it at 15%, and its check has
a second exchange for the etas. On 8 machines it made little difference: 85 s against 81 to 93. It has an eighth of the lanes, and we expect the hot depot to matter at 16.

## Folders

All runs recorded everything, and had no gaps. Times are until published. The machines have two cores, and their speeds differ and drift. We made the slowest of the first series a server.

| Build | Machines | Scans each | Change | Seconds | For each machine | Bytes sent | Checked |
|---|---|---|---|---|---|---|---|
| `3c6120c0` | 2 | 45M | 1 GB of `--memory` | 114.7 | 392,000 | 276 | Yes |
| | 4 | 45M | The same | 170.2 | 264,000 | 305 | Yes |
| | 4 | 45M | The same, profiled | 151.6 | 297,000 | 301 | No |
| `346216bb` | 8 | 20M | The same | 105.0 | 190,000 | 323 | No |
| | 8 | 20M | 4 GB, as in all below | 98.5 | 203,000 | 323 | No |
| | 8 | 20M | A lead of 64 MB for each source task, not 8 | 91.1 | 220,000 | 319 | No |
| | 8 | 20M | That, with 8 times the credit and 4 times the room for batches | 80.0 | 250,000 | 315 | No |
| | 8 | 20M | That lead and credit, with 4 tasks a machine | 85.1 | 235,000 | 318 | No |
| `2e47e588` | 8 | 20M | | 82.1, 81.0, 92.7 | 244,000, 247,000, 216,000 | 315, 314, 317 | Yes |
| | 8 | 20M | Flink, between those | 263.9, 258.9, 298.7 | 76,000, 77,000, 67,000 | 445, 449, 464 | The first |
| | 2 | 20M | | 64.4 | 311,000 | 270 | Yes |
| | 4 | 20M | | 73.5 | 272,000 | 303 | Yes |
| | 8 | 20M | Shared depots | 85.1 | 235,000 | 303 | Yes |

Flink on 2 machines had not finished 45M scans each after about 250 s, when we stopped it.

**We expected publishing or the servers to be the limit, and neither was.** In every run on folders, all was published within a second of the last commit. In the first series the servers were over half idle most of the time.

**Buffers were sized for one node.** A source's lead, a task's credit and its room for batches were all divided by the parallelism, although each machine brings its own memory. `ea7a2e13` divides by
a node's own tasks. More tasks for each machine, to even out the keys, was the other design, and was no better. Each variant ran once, and runs of one build differ by up to 14%.

**The slowest machine sets the pace.** In one run, nodes with equal shares used 75 to 111 CPU-seconds, and their machines were 41% to 3% idle. The busy ones also had 13% of their time stolen by their hosts. So
the ratio between sizes depends on which machines are drawn: it was 67% from 2 to 4 in the first series, and 88% in the last. Giving a slow machine fewer key groups is the
next design, and is not built.

**Bytes are dear here.** A third of a machine's time is outside the node, or about 7 ns for each byte sent. State is about as many bytes as all the logs.

Flink's sources drifted apart, so that none of 330 due timers fired promptly, against about 215 for Reprise. It was not tuned again for these machines, and we did not try its watermark alignment.

## Kafka

Eight machines with 12M scans each, four brokers and three servers, in this order:

| Build | Engine | Seconds | Last commit | Bytes sent | Received | Checked |
|---|---|---|---|---|---|---|
| `ea7a2e13` | Reprise, profiled, on new brokers | 113.6 | 84.9 | 545 | 403 | No |
| | Flink | 159.3 | | 451 | 319 | Yes |
| | Reprise | 93.5 | 84.1 | 542 | 324 | Yes |
| | Flink | 166.7 | | 490 | 320 | No |
| | Reprise | 99.0 | 93.4 | 546 | 310 | Yes |
| `2e47e588` | Reprise, with `compression.type=lz4` | 92.1 | 86.6 | 406 | 240 | No |

That misses the target of twice Flink. Two designs were run:

- **Sending from memory** (`e447d258`). Parts wait in whatever output memory is unused, and are read back only if they were pushed out. In the first run publishing began late and fell behind,
  and the nodes received 80 to 90 bytes a scan more than in the others, of 139 staged. We did not run the build before it, so its gain in time is not measured.
- **Compressing for Kafka.** It saved a quarter of the bytes and no clear time.

The three servers were 4 to 9% idle in the first run and about 15% at worst in the second, so they may have been part of the limit. Compressing the staged parts would spare both them and the nodes. It is not built,
because a replay reads those parts by ranges.

Reading the code for this showed a slip. Since a lost node's seat can stay vacant, errands for task `i` went to node `i` modulo the nodes, which no longer had the early copy. Output was right, but it
was copied again from the store, just while the cluster was catching up (`e95953f1`).

## A small fleet

The fleet's mix, cut to 53 pipelines for 8 nodes, at `3d5efdda`. The widest pipeline has 6 tasks. Each run had new nodes, and was measured for a minute after 15 s. All output was right.

| Offered | Capture | Scans a second | Moves and restarts | Logs |
|---|---|---|---|---|
| 8 million | Everything | 7.39 million | 10 | 261 MB/s |
| 16 million | Off | 11.13 million | 8 | |
| 16 million | Everything | 9.45 million | 5 | 365 MB/s |
| 16 million | Off | 12.21 million | 6 | |

We first offered each node what the 60 had been offered. The fleet nearly kept up, so that was no ceiling, and we doubled it. Logs are 39 bytes a scan, where release 0.2.0 had 125 to 145. No design
was tried here for the cost of recording.

## Faults at each step of publishing

The campaigns had no fault at the start of a hidden copy on S3, at its check, or at Kafka's markers. One round of the eight new faults on S3 held every promise, and so did Kafka's campaign on three brokers, with seed 3.

With one broker and that seed it did not recover, after the broker's third kill. The broker logged that its group coordinator was "out of sync with the underlying log", failed to load `__consumer_offsets`, and
answered for no group again. The output waited, and `status` said why. We did not find what provokes that, and that run's output was not checked.
