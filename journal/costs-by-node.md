# Costs that follow nodes

Figures are from a loaded machine that others shared, and each is one run unless it says otherwise. Like runs differed by up to a third.

## The problem

Each pair of tasks had its own buffer, credit, barriers and watermarks. At a parallelism of 1,024 that is two million channels, and nothing ever committed.

## Options

| Option | Verdict |
|---|---|
| One batch for each node, which the receiver splits | Not built. A log's entry has one channel, so the receiver would unpack and pack again, and its consumers' batches would be no larger. |
| Number the channels by node | Not built. Audits, traces, chains and trials all pair a sender's route with a reader's channel, and would come to depend on placement. |
| Keep the channels for records, and send all else between a task and a node | Built. |
| Do that only above some width | Rejected. With one path, every test of time and of trials also tests the wide one. |
| Credit for each producer and receiving node | Rejected. It can't deadlock, but all producers could fill their windows for one hot task, and a barrier would queue behind that. |
| Credit for each sending node and consumer | Built. Producers that have passed a barrier would take it all, so it is counted by epoch. Without that, the simulation's first seed deadlocks. |

A barrier brings every producer's own watermark, and not only the lowest. A trial that starts in the middle of an attempt knows the true ones, and would otherwise run ahead of production.

## Numbers

`bench/width.py`, with 16 nodes on eight cores, 20,000 events a second and epochs of 5 s. Each cell has release 0.4.0 and then this design, whose build also had heirs and no cache of classes.
Calls and bytes are those of the network's threads, from `/proc`. We did not use `bench/namespaces`, since ten cores give it only four machines.

| Parallelism | Writes a second on a node | kB a second on a node | Tasks' CPU, s | Network's CPU, s | Resident GB | Visible p99, s |
|---|---|---|---|---|---|---|
| 64 | 1,322; 724 | 187; 166 | 3.3; 3.5 | 2.9; 2.1 | 5.8; 5.9 | 7.0; 7.4 |
| 256 | 776; 563 | 423; 185 | 4.4; 2.2 | 2.1; 1.3 | 7.1; 6.8 | 9.3; 12.9 |
| 512 | 554; 424 | 864; 221 | 5.2; 1.8 | 2.0; 1.0 | 10.7; 8.3 | 22.2; 13.2 |

CPU is that of two nodes in 15 s. An earlier pair of runs at 256 had a p99 of 10.7 and 9.4 s. With its cache of classes, this build made 911 writes at 64, with a p99 of 7.1 s. The changes were not timed one by one. The fewer writes at 64 are probably the longer flush of a link among many.

**The gate is missed.** It asks for a p99 under 10 s at 1,024. Epochs now commit at that width, but one makes about 10,000 requests, took 12 s, and was visible 8 s later. Two runs with 5 s epochs lost
a starved node to silence within a minute, for a reason that we did not find. One with 20 s epochs, on cold nodes that got six cores, kept its first attempt and gave right output, with a p99 of 65 s.
The last run, with 5 s epochs after a warm-up at 64, kept its attempt too, in 10 GB. Only 30% of the timed events were visible when it stopped waiting, with a p99 of 30 s, though those were handled within 0.6 s.
Its network sent 221 kB a second on a node, as at 512. In a profile the inboxes and the shuffles' ends had about 5% of the time, the compilers 27%, and uploads and publishing 26%.

parcel-eta on 12M scans and three cores took these CPU seconds, in alternate runs with the output unchecked. We could see no difference, except 10% more memory at 64.

| Nodes, parallelism | 0.4.0 | Now |
|---|---|---|
| 1, 4 | 37.8, 29.7, 38.7 | 26.5, 29.9, 27.2 |
| 1, 64 | 50.0, 55.5 | 52.6, 52.8 |
| 3, 6 | 69.7, 61.9 | 67.7, 69.3 |

## A lock stopped the network

The first build still failed seven attempts at 1,024, with connections silent for 6 s. Tasks shared monitors with the network's thread. A monitor wakes one waiter, and if that is a virtual thread, the others wait while it
queues behind 190 tasks that are starting. `Link` now takes no lock for a task, and the shuffles' ends use `PollingLock`. No connection fell silent in the runs after that. We inferred the cause, and took no thread dump.

Heartbeats got their own connection and thread. Pings stayed among the batches, since they test that path, and a second connection for every pair would double a wide start's handshakes.

## The simulated fleet

`FleetScaleTest -Dnodes=1000` runs 4,000 pipelines with 30 s epochs, of widths 1 to 64, and kills 100 nodes. The controller's time is real, and includes the simulation's own work in its calls.

| | 50 nodes, before heirs | 1,000 nodes |
|---|---|---|
| The controller's messages a second | 297 | 4,069 |
| Its milliseconds a second | 3 to 5 | 73 to 106, and up to 275 while all are submitted |
| All messages a second | 2,356 | 53,611 |
| Requests a second, to the store and output folders | 198 | 3,598, and 5,030 after the loss |
| Running again after a kill: median, last | 0.12, 0.18 s | 0.11, 0.26 s |
| The same after silence | 4.6, 9.3 s | 4.6, 9.3 s |
| All have committed again: kill, silence | 30, 34 s | 30.5, 39.5 s |

So those grow linearly. The 9.3 s is probably a second attempt that chose another silent node. One thing is quadratic: a pipeline that starts reads the marks of every other that shares its output folder
(`FolderFootprints.in`). That is not mended, and the large run gives each its own folder. No pipeline had a large manifest.

## Left to try, in order

1. **Requests for each node.** A task costs about ten requests an epoch, seven of them for its output file. Give each node one part for each output, with a range for each task. [That has since been built](packs.md).
2. **Full batches.** At 1,024 a batch has one record. A node would merge its producers' rows for each consumer, with a column for the channel, and the log's reader would cut such an entry up again. Clocks and lookups are noted by cause, so they need care.
3. **Starting.** Each task defines the pipeline, derives every schema and checks annotations again, which was most of its work in a wide start. Share those for each attempt. `Carriers.relieve` also adds threads to a node that is only starved.
4. **What is still by the pair.** A task keeps roughly 100 bytes for each channel and route, by our count of its arrays. A log has a few bytes for each in every mark and barrier. Stamps from a keyed operator take a pass over all channels.
5. **Deployments.** Each node is still sent all sources' snapshots, the plan's partitions and the whole seating. Above some tens of nodes, put them in the store once.
6. **Hot keys** are still spread only if they are named.
