# The figures of release 0.3.0, in brief

These are the figures that the manual gave up to release 0.4.0, with their methods. Unless a section says otherwise they are of 0.3.0, which had kernels on by default, and "this release" is 0.4.0.
They left the manual because they no longer describe the product.

The figures are from one node, on a virtual machine with 32 AMD EPYC (Zen 3) virtual cores and 125 GiB, with JDK 25 and epochs of 10 s. Every run's output was right.
Rounds run side by side in lanes, which share caches and memory bandwidth. Most runs last under a minute, and the checker runs beside them on other cores.

```sh
bench/run --scans 160000000 --save-input /dev/shm/long
bench/run --scans 45000000 --save-input /dev/shm/short
for lane in 0 1 2 3 4; do sudo bench/ram-disk /mnt/w$lane 16 && sudo chown "$USER" /mnt/w$lane; done    # times the engines, not the disk
W='--work /mnt/w{lane} --drain'
```

## What the fixes of 0.4.0 cost

Release 0.3.0 and commit `d623b9bf` ran in turn, four times each, on a virtual machine of 32 AMD EPYC cores that ran nothing else. Every operator was recorded, with no gaps, and every run's output was right.
Rates are in thousands of events a second.

| Pipeline | Release | Each run | Median | Log bytes an event | Peak memory, MiB |
|---|---|---|---|---|---|
| parcel-eta, 45M scans on 4 cores | 0.3.0 | 2,486, 2,569, 2,680, 2,679 | 2,624 | 68 | 1,359-1,445 |
| | 0.4.0 | 1,808, 1,831, 2,293, 2,151 | 1,991 | 94 | 1,577-1,756 |
| order-ledger, 20M events on 2 cores | 0.3.0 | 427, 446, 415, 428 | 427 | 301 | 1,217-1,295 |
| | 0.4.0 | 100, 101, 101, 105 | 101 | 326 | 1,308-1,317 |

Most of order-ledger's loss is at its forks, which keep one branch from seeing what another did to a record's lists. Logs grew because they now have a hash for each keyed event.

## Throughput

The target on parcel-eta is 4.5 times the events a second of the faster of Flink and Jet, with every operator recorded. Reprise misses it, at about 3 times on equal input.
Rates are in thousands of scans a second, as the median and range of three rounds, with the store on a disk in memory. No run of 0.3.0 had a gap, and its logs took 68 bytes a scan, of 169 read.

| Cores | Engine | Scans | Seconds | Rate | Reprise's rate over it, by round |
|---|---|---|---|---|---|
| 2 | Reprise | 160M | 84-94 | 1,756 (1,702-1,909) | |
| | Flink | 45M | 109-125 | 404 (360-412) | 4.35 (4.13-5.30) |
| 4 | Reprise | 160M | 47-52 | 3,191 (3,086-3,380) | |
| | Flink | 45M | 56-63 | 757 (716-796) | 4.46 (3.88-4.46) |
| | Jet | 45M | 56-65 | 794 (688-810) | 3.94 (3.89-4.91) |
| 8 | Reprise, two rounds | 160M | 24-25 | 6,324 and 6,742 | |
| | Flink | 45M | 27-28 | 1,644 (1,602-1,686) | 3.75 and 4.21 |

The peers read a shorter input, so that all engines run for about as long, and warming up weighs alike on each. It weighs more on Reprise when it reads that shorter input too, here on 4 cores:

| Engine | Seconds | Rate | Reprise's rate over it, by round |
|---|---|---|---|
| Reprise | 17-19 | 2,600 (2,354-2,630) | |
| Reprise without [kernels](#functions-that-run-fastest), as it runs by default | 19-20 | 2,274 (2,198-2,405) | 1.16 (0.98-1.18) |
| Release 0.2.0, with gaps in one run | 21-23 | 1,926 (1,920-2,106) | 1.23 (1.23-1.37) |
| The [baseline](baseline.md), 2f7642b | 31-32 | 1,456 (1,392-1,458) | 1.78 (1.69-1.81) |
| The faster of Flink and Jet | 56-59 | 796 (757-810) | 3.21 (2.96-3.47) |

```sh
bench/compare --lanes 3 3 "--in /dev/shm/long $W --cores 4" "" "--engine "{flink,jet}" --in /dev/shm/short"    # likewise on 2 and 8 cores
bench/compare --lanes 3 3 "--in /dev/shm/short $W --cores 4" "" "--checkout "../{0.2.0,baseline}
```

- Three rounds can't resolve a tenth, so on 2 and 4 cores the target is within their range. Jet was run on 4 cores only.
- These commands need more than 125 GiB for the disks and the peers' heaps together. The figures come from the same runs of `bench/run`, with each lane's disk
  [remade to fit each engine](figures-of-kernels.md). On 8 cores, Reprise's had 28 GiB.

Each node compiles the pipeline's code for itself, so [warming up](compiling.md) weighs more on short runs and on runs with several nodes.

## Nested events

The targets on order-ledger are 3 times Flink, which Reprise misses, and twice release 0.2.0, which it meets. These are three rounds of 26M events on 2 cores, with every operator recorded and no gaps.

| Engine | Seconds | Thousand events a second | Reprise's rate over it, by round | Log bytes an event |
|---|---|---|---|---|
| Reprise | 56-57 | 456 (454-465) | | 301, of 561 read |
| Flink | 113-159 | 208 (164-230) | 2.20 (1.97-2.84) | |
| Release 0.2.0 | 117-134 | 214 (194-223) | 2.18 (2.04-2.35) | 843 |

```sh
bench/run --pipeline order-ledger --scans 26000000 --save-input /dev/shm/orders && sudo bench/ram-disk /mnt/w 8 && sudo chown "$USER" /mnt/w
YARDSTICK_JAVA_OPTS="-Xms5g -Xmx5g -Xmn3g" bench/compare 3 "--in /dev/shm/orders --work /mnt/w --cores 2 --drain" "" "--engine flink" "--checkout ../0.2.0"
```

This series and those of [other traffic](#other-traffic) each had a virtual machine of 8 AMD EPYC (Zen 5) cores and 31 GiB to itself. Its host was shared, and Flink's heap is smaller than usual, to fit.
The journal has [every run](figures-of-other-pipelines.md).

## Functions that run fastest

With `-Dreprise.kernels=on`, a node turns the functions of a JSON source and of a plain `process` operator, and the `map`, `filter`, `flatMap` and `keyBy` steps after them, into a [kernel](kernels.md), which makes no objects.
It does so for code that computes, branches, makes records, calls other such code, emits, and gets or sets its key's state and timer. In a `process` operator, that code may also use decimals, instants, UUIDs, optionals and nested records,
and go through a list of up to three elements. An event runs as ordinary Java if it meets any other loop,
a throw, a type of over 2,000 parts, a field that can change, the clock, a lookup or the watermark, or most of the JDK. The results are the same either way, and your own loops are unrolled and vectorised as in any JVM.

| In a node's `REPRISE_JAVA_OPTS` | Does |
|---|---|
| `-Dorg.slf4j.simpleLogger.log.dev.reprise.engine.kernel=debug` | Logs what each operator's kernel leaves out, and why. |
| `-Dreprise.kernels=on` | Makes kernels. They are off by default, because they [gain little](#throughput) and a fault in one would alter records in silence. |

## Other traffic

The generator can vary parcel-eta's input, to show whether the speed depends on its shape. The target is 3.5 times Flink. Reprise meets it by the median on four of these inputs, and misses it when one key dominates.
Each is three rounds of 24M scans on 2 cores, with every operator recorded and no gaps.

| Input | Options | Reprise, seconds | Flink | Reprise's rate over Flink's, by round |
|---|---|---|---|---|
| Ids are UUIDs | `--gen ids=uuid` | 21-26 | 87-104 | 4.62 (3.40-4.92) |
| Ids are long | `--gen ids=long` | 26-27 | 140-143 | 5.24 (5.23-5.30) |
| Ids are not ASCII | `--gen ids=unicode` | 25-28 | 123-124 | 4.79 (4.34-4.88) |
| Each line has its fields in another order, and has nested unknown ones | `--gen fields=shuffled` | 18-21 | 53-80 | 3.81 (2.97-4.10) |
| One depot has most of the scans | `--zipf 3` | 20-21 | 53-62 | 3.03 (2.52-3.13) |

```sh
bench/run --scans 24000000 OPTIONS --save-input /dev/shm/in && sudo bench/ram-disk /mnt/w 9 && sudo chown "$USER" /mnt/w
YARDSTICK_JAVA_OPTS="-Xms11g -Xmx11g -Xmn6g" bench/compare 3 "--in /dev/shm/in --work /mnt/w --cores 2 --drain" "" "--engine flink"
```

Reprise's runs last under half a minute, and Jet was not run.

## Several nodes, many tasks and many cores

On one machine, the targets for each core are 85% of one node's speed for three nodes, 85% for 64 tasks an operator, and 75% for 16 cores. Reprise misses the last two,
and is not shown to meet the first. These runs of 250M scans had the machine to themselves, and were recorded with no gaps.

| Case | Seconds | Rate | For each core, against the two runs of one node | Timers prompt | Peak memory, GiB |
|---|---|---|---|---|---|
| One node, 4 cores, 4 tasks (two runs) | 74, 59 | 3,381, 4,206 | | 94%, 93% | 2.1 |
| Three nodes on those cores | 86 | 2,897 | 86%, 69% | 79% | 3.0 |
| 64 tasks on those cores | 94 | 2,654 | 78%, 63% | 15% | 3.8 |
| One node, 16 cores, 16 tasks | 26 | 9,607 | 71%, 57% | 67% | 3.8 |

```sh
bench/run --scans 250000000 --save-input /dev/shm/longest && sudo bench/ram-disk /mnt/w 50 && sudo chown "$USER" /mnt/w
bench/run --in /dev/shm/longest --work /mnt/w --drain --cores 4    # and with --nodes 3, --parallelism 64 or --cores 16
```

- The virtual machine's host was short of cores during all but the second run of one node, so the true ratios probably lie between the two that are given.
- [Several nodes](several-nodes-and-cores.md) each warm up for themselves. Warming up also takes as long on 16 cores as on 4, so it weighs heavily on a run of 26 s.
- Four unrelated runs on 16 cores of this machine each keep only 75% of their speed.
- [Many tasks on a core](wide-shuffles.md) send small batches, find the caches cold, and fire their timers later. For speed, run about one task of each operator for each core.

## The cost of recording

The cost of recording is the throughput that a saturated pipeline loses against the same run with `--capture none`. The target is 10% or less,
and Reprise misses it. Each pair is a recorded and an unrecorded run of 54M scans on one core, with epochs of 5 s and the store on a disk in memory. The runs take 68 to 147 s, and their output is checked.
Rates are medians, in thousands of scans a second.

| Store | Tasks | Pairs | Recorded | Unrecorded | Cost: median and range | Gaps | Log bytes a scan |
|---|---|---|---|---|---|---|---|
| Directory | 4 | 3 | 619 | 781 | 18% (10-31%) | 0 | 68 |
| Directory | 64 | 3 | 441 | 512 | 14% (8-22%) | 0 | 76 |
| MinIO | 4 | 3 | 498 | 645 | 23% (3-33%) | 0 | 68 |
| MinIO over TLS | 4 | 4 | 479 | 559 | 18% (2-23%) | 0 | 68 |

```sh
bench/run --scans 54000000 --save-input /dev/shm/in
for lane in {0..9}; do sudo bench/ram-disk /mnt/w$lane 5 && sudo chown "$USER" /mnt/w$lane; done
bench/recording 10 /dev/shm/in /dev/shm/in /mnt/w --cores 1 --epoch 5s
```

- The pairs ran in ten lanes on the 32-core machine, which sped up as the series went on. They show that the cost is well over 10%, but not which store costs most.
- There are no figures for MinIO at 64 tasks. Those runs did not finish on disks of 5 GiB, which at least two of them filled.
- No single part is to blame. Filters, traces, hashes of state, the packing of lines and copying [each take a few percent](recording-cost-in-parts.md).

order-ledger logs 302 bytes for an event of 561, which is 54%. If the store is slower than the logs, [captures are listed late](../docs/internals/architecture.md#late-logs), and the clock waits for them.
These runs, whose output is also checked, have no gap:

| Case | Epochs | Options of `bench/run` |
|---|---|---|
| A backlog of 80M scans on 8 cores, with input and store on the machine's disk, which takes 1.6 GB/s in a burst | 2 | `--scans 80000000 --work /var/tmp --drain --cores 8 --epoch auto` |
| A saturated node loses MinIO for 10 s after its first commit | 6 | `--scans 25000000 --drain --cores 2 --parallelism 4 --store minio --epoch 5s --lose-store 10s` |

## Latency

`bench/report in work latency PEAK` feeds the pipeline at half of its peak rate, through followed files, whether or not it keeps up. It reports the time from
a source to an operator's output, and from a barrier to committed output. Readers see a record only when its epoch is published, so they also wait for the epoch to end.

These are three runs of parcel-eta on two cores of an otherwise idle virtual machine (AMD EPYC, 4 cores), with 20M scans, everything recorded and the store in memory. Their output was not checked.

| Each run, in ms | Median | Tail | Target for the p99 |
|---|---|---|---|
| From a source to an operator's output, at 297,000 scans a second | 3.1, 2.8, 2.7 | p99: 50, 42, 28 | 25 |
| From a barrier to published output, at that rate | 1,078, 789, 669 | Longest of 16: 1,711, 1,377, 1,194 | |
| From a barrier to its commit, at saturation | 1,193, 1,224, 1,385 | Longest of 8 to 12: 1,814, 1,406, 2,131 | 700 |

Both targets are missed. The time from a barrier is mostly that of writing the state that the epoch changed, so it follows the processor's speed, and the store's.

```sh
bench/run --in in --work /dev/shm/w --cores 2 --no-check --epoch 3s
bench/latency --in in --work /dev/shm/w --cores 2 --no-check --epoch 4s --rate 297000 --warm-up 10s
```

- A node that has just started is slower for its first few seconds.
- A quiet file is looked at every 100 ms, so a line that arrives alone may wait that long.
- A failure rolls back the open epoch, and the pipeline catches up with whatever speed it has to spare. To time that, run
  `bench/latency --in in --rate RATE --nodes 3 --warm-up 8s --kill-after 14s`.

## Not measured

There are no figures for small memory.
`bench/report in work memory` takes them.

## Nexmark

Nexmark is a common benchmark for stream processors, whose events are the people, auctions and bids of an auction site. `bench/nexmark` runs six of its
queries on Reprise, which records every operator, and on Flink, which records nothing. The figures are of release 0.3.0, and [this release is slower](#what-the-fixes-of-040-cost).

The targets are 3.5 times Flink by the geometric mean, and twice on every query. Reprise misses both: the mean of the medians is 2.4, and the worst is 1.7.

| Query | What it does | Reprise, seconds | Flink | Reprise's rate over Flink's, by round |
|---|---|---|---|---|
| 1 | Converts the currency of each bid | 14-18 | 35-39 | 2.28 (2.15-2.71) |
| 3 | Joins sellers with their auctions | 12-15 | 23-33 | 2.01 (1.69-2.22) |
| 5 | Finds the item with the most bids, in sliding windows | 20-22 | 69-77 | 3.52 (3.12-3.82) |
| 7 | Finds the highest bid, in tumbling windows | 15 | 28-31 | 1.94 (1.84-2.08) |
| 8 | Finds new sellers, with a window join | 15-17 | 24-32 | 1.69 (1.62-1.91) |
| 11 | Counts the bids in each session | 15-21 | 51-57 | 3.29 (2.64-3.45) |

These are the medians and ranges of three rounds, with no gaps. The journal has [every run](figures-of-other-pipelines.md), and [the results of release 0.2.0](figures-of-0.2.0.md#nexmark).

### Method

Each query reads 90 million events, which are about 16 GB of JSON. Query 1 writes nearly as much as it reads, so it has 60 million and a disk of 12 GiB. Each engine has two pinned cores of a virtual machine with
8 AMD EPYC (Zen 5) cores and 31 GiB, and commits exactly once every 5 s. The clock includes the
JIT's warm-up, but not the start of the cluster. The runs of a query must all write the same lines, which are compared by their count and the sum of their hashes.
[bench/README.md](../bench/README.md#nexmark) describes the queries and Flink's tuning.

```sh
sudo bench/ram-disk /mnt/w 7 && sudo chown "$USER" /mnt/w
bench/run --nexmark 3 --scans 90000000 --save-input /dev/shm/nex
YARDSTICK_JAVA_OPTS="-Xms5g -Xmx5g -Xmn3g" bench/nexmark/run 3 "3 5 7 8 11" --in /dev/shm/nex --work /mnt/w --cores 2 --drain --epoch 5s
```

### Limits

- In queries 3, 7 and 8, much of the work is reading and decoding lines, which Reprise also has to record. [The journal](nested-kernels.md#nexmark) has a profile.
- Both engines write to a disk in memory, whose copying is charged to neither. On a slower disk, [captures are listed late](../docs/internals/architecture.md#late-logs).
- Reprise's runs last under half a minute, since no more input fits in the machine's memory. Compiling takes a good part of each.
- Reprise's nodes start from a cache of classes, as they do for any user. Flink runs without one, since one made it no faster.

## One pipeline on many machines

This page gives the speed of one busy pipeline on 2 to 8 small machines, beside Apache Flink, and says what limits it. The figures are of release 0.3.0, which was not timed on larger clusters. [This release is slower](#what-the-fixes-of-040-cost).
[Fleet](../docs/internals/benchmarks.md#a-fleet-of-pipelines) covers many pipelines on one cluster, and [Performance](../docs/reference/performance.md) one machine.

### Speed

These are runs of [parcel-eta](../examples/parcel-eta/README.md) over 20M scans for each machine, at `2e47e588`. Each is timed from submission until all is published and every capture is listed.
Reprise recorded every operator in every epoch, and every line of its output was checked.

| Engine | Machines | Servers | Seconds | Scans a second | For each machine | Bytes sent for a scan | Idle time, least and most |
|---|---|---|---|---|---|---|---|
| Reprise | 2 | 3 | 64 | 621,000 | 311,000 | 270 | 11%, 15% |
| Reprise | 4 | 4 | 74 | 1,088,000 | 272,000 | 303 | 9%, 47% |
| Reprise | 8 | 7 | 82, 81, 93 | 1,948,000 | 244,000 | 315 | 8%, 29% |
| Flink, recording nothing | 8 | 7 | 264, 259, 299 | 606,000 | 76,000 | 445 | 2%, 38% |
| Reprise, with shared depots | 8 | 7 | 85 | 1,881,000 | 235,000 | 303 | 8%, 54% |

Where there are three runs, the other columns are of the median one. The two engines took turns, and Reprise was 3.2 times as fast in each of the three pairs.
Each of 8 machines does 78% of what each of 2 does.

The machines are virtual, with 2 AMD EPYC cores and 8 GiB each, and so are the MinIO servers. Their traffic goes through tunnels that use those cores.
They are much slower than the machine of [Performance](../docs/reference/performance.md), and for the same work one needs about 1.6 times the CPU time of another.

| Size | What limits it |
|---|---|
| 2 | CPU on both machines. Three tenths of it is spent outside the node, mostly on sending bytes. |
| 4 and 8 | The slowest machine. Every machine gets an equal share of the tasks, so the faster ones wait for it. |

Of the 315 bytes, 135 are output, 72 are logs, about 35 cross between nodes, and the rest is nearly all state. The JIT takes about 18 CPU-seconds of a node's first minute,
so short runs understate what a node sustains.

### From Kafka to Kafka

The same 8 machines read 12M scans each from four brokers, and wrote to them exactly once, at `ea7a2e13`. Reprise's store had three servers. Topics had one replica and no compression.

| Engine | Seconds | Scans a second | Bytes sent for a scan | Bytes received |
|---|---|---|---|---|
| Reprise, recording everything | 94, 99 | 1,027,000, 970,000 | 544 | 317 |
| Flink | 159, 167 | 603,000, 576,000 | 471 | 319 |

That is 1.7 times Flink, and the target is 2. Reprise sends each record twice, first to its store and then to Kafka, and the last epoch goes to Kafka only after the tasks have ended.
A first run, on brokers that had never seen a transaction, took 114 s.

### A hot key

[`spreading`](../docs/reference/operators.md#hot-keys) makes each record dearer. So it pays only when the task that has the hot key is the limit.
These runs total the lanes of 160M scans, of which one lane has 69%, with everything recorded. They are on one node with 28 AMD EPYC cores, once it is warm, at `3d5efdda`.

| Keys that are spread | Seconds | Scans a second |
|---|---|---|
| None | 13.1, 12.4, 12.3 | 12.9 million |
| The three hottest | 9.9, 8.9, 8.7 | 17.9 million |
| All | 8.5, 8.0, 8.4 | 19.1 million |

On 8 cores, in an earlier build, spreading was about 30% slower than not. Spreading all keys suits this input, where nearly every scan is in a few lanes.

```sh
bench/yardstick gen --out in --scans 160000000 --zipf 3
bench/hot-keys in 0-27 none none hot hot all
```

## A fleet

Release 0.2.0, and builds that led to it, ran the load below on separate machines. Sixty nodes handled two million scans a second with every epoch captured, and kept that pace
over 3 TB of state. The largest cluster had 1,000 nodes. [The journal](figures-of-0.2.0.md#the-fleet) has those runs, with their failures, their
misses and the cost of the store.

Release 0.4.0, which [is slower](#what-the-fixes-of-040-cost), has not run this load. Release 0.3.0 (`3d5efdda`) ran only a small fleet, of 53 pipelines on 8 [two-core machines](#speed) and 7 servers. It was submitted with `--pipelines 53 --rate 266666` and run at speed 60, which offers
16 million scans a second. Each run was measured for a minute after 15 s, and all its output was right.

| | Scans a second | For each node | Epochs listed | Barrier to commit, p99 |
|---|---|---|---|---|
| Capture off, before and after | 11.1 and 12.2 million | 1.5 million | | 0.5 and 0.8 s |
| Everything recorded | 9.4 million | 1.2 million | All 128 | 0.7 s |

So recording cost 15 to 23% there, against a target of 10%. The figures don't show what 60 nodes would do, since wider pipelines cost more for each scan.

## Large state

`bench/state --sensors N` shows how a node copes as its state outgrows its memory and disk. It fills a day's window with a kilobyte for each key, and feeds it 10,000 skewed readings a second.
It then kills the node, erases its disk, fetches a key, rescales, checks every output and audits every capture.

With [release 0.2.0](figures-of-0.2.0.md#large-state), a process of under 0.5 GiB held 5 GiB of state, and recovered, fetched and rescaled as quickly as one with a hundredth of that.
`--memory` is not a limit on the process, which also holds the heap and the JVM itself.

### Beside Flink on RocksDB

The target is 4 times Flink with RocksDB, when state is ten times the memory that each has for it. These are three runs of parcel-eta with release 0.3.0, which [was faster](#what-the-fixes-of-040-cost), on 24M scans, whose state is 1.4 GB as Flink checkpoints it. They had 4 of a
virtual machine's 8 AMD EPYC (Zen 5) cores, and kept their files in memory. Reprise recorded every operator with no gaps, and every output was right.

| Engine | Memory for state | Seconds | Times as fast as Flink | Peak resident memory |
|---|---|---|---|---|
| Flink | 256 MB | 317-347 | | 5.9 GiB |
| Reprise, in turn with it | 256 MB, about a fifth of the state | 58-60 | 5.8 (5.4-5.9) | 0.8 GiB |
| Reprise, afterwards | 128 MB, under a tenth | 87-96 | 3.7 (3.6-4.0) | 0.7 GiB |

Flink was not run with 128 MB, so neither row is quite the target's case. Reprise is over 4 times as fast with equal memory, and just under that with half as much.

```sh
bench/run --scans 24000000 --gen scans-per-event-second=40000 --gen depots=10000 --save-input IN
REPRISE_JAVA_OPTS="-Xmx384m -Xmn128m" bench/run --in IN --memory 256m --disk 5g --work /dev/shm --drain
YARDSTICK_JAVA_OPTS="-Xms5g -Xmx5g -Xmn512m -Dbuckets=65536 -Djava.io.tmpdir=/dev/shm" taskset -c 0-3 bench/yardstick flink --in IN --out /dev/shm/OUT \
  --state rocksdb --set taskmanager.memory.managed.size=256mb,state.backend.rocksdb.memory.partitioned-index-filters=true,\
taskmanager.memory.network.min=64mb,taskmanager.memory.network.max=64mb
```

- The two don't have equal total memory. Flink keeps its timers on a 5 GB heap, outside its 256 MB of managed memory.
- Both have all their state on the local disk. With a smaller `--disk`, Reprise reads from the store, and is slower.
- No timer is due before this input ends, so both engines fire them all at the end.
- Set `-Dbuckets` to 256 for each MB of managed memory. The default suits 4 GB, and makes Flink flush without pause under these limits.

`bench/stores/run reprise|rocksdb` times the two stores alone. [The journal](state-on-disk.md) has those figures for release 0.1.0,
and says what retained snapshots cost.

## Types

`bench/types/run` measures the CPU time of writing a value and reading it back, with no cluster. Flink 2.3's figure is that of its serializer for the type, or for Protobuf and JSON
that of the library which it would call. A small value has five fields or fewer, and a large one holds 100 of those. These are medians of three runs on a two-core virtual machine
with an AMD EPYC, in ns. Runs differed by up to a factor of two.

| Value | Small | Flink | Large | Flink |
|---|---|---|---|---|
| A record | 65 | 289 | 9,400 | 28,700 |
| A plain class | 88 | 339 | 16,000 | 29,100 |
| A Protobuf message | 89 | 209 | 14,600 | 25,100 |
| A generic pair | 52 | 118 | | |
| Two dates and a `BigInteger` | 105 | 139 | | |
| A `BitSet`, by a converter | 78 | 241 | | |
| An array of 1,000 doubles | | | 2,400 | 2,800 |
| An array of 8, or of 1,000, longs | 84 | 62 | 8,700 | 3,100 |
| A record in the format `json()` | 221 | 1,208 | | |
| A plain class in `json()` | 373 | 1,226 | 43,100 | 69,400 |
| A message in `protobuf()` | 555 | 215 | 59,300 | 20,800 |
| The same in a `Format.Custom` | 213 | 218 | | |

Longs are slower than Flink's because they are varints. Protobuf output is slower because it is staged as JSON, so that it can be searched; its input is read by the library alone.

`bench/codecs/run SCANS.jsonl` times each codec, on several spellings of the input, beside Jackson
and fastjson2.

## Effects and operators

With [release 0.2.0](figures-of-0.2.0.md#clocks-and-lookups), reading the clock and drawing random values cost too little to measure, and a lookup cost a few
microseconds of CPU. The first command below measures those costs. The second measures one task whose every record makes a lookup of 10 ms.

```sh
bench/operators --events 4000000 --spans 10000 --cases process,clock,random,random_uuid,exp,clock_timer,lookup,cached_lookup
bench/lookups
```

`bench/operators` runs events through each kind of operator, on one node that records everything, and checks a sample of the results. It reports the
node's CPU time for each event, with small and large state, and with even and skewed keys.

With [release 0.2.0](figures-of-0.2.0.md#each-operator), joins, sets of timers and `inTimeOrder` cost several times as much as a plain `process` or a window.
A very busy key costs more again. Once its waiting records, sessions or timers outgrow half a kilobyte, they are kept in a tree, and each change rewrites a leaf.

`bench/formats SCANS.jsonl` measures the CPU time of reading, writing and publishing a scan in each format, on one thread and with no cluster. The journal has
[the figures of release 0.2.0](figures-of-0.2.0.md#data-formats). JSON Lines is the cheapest to publish, since it is only copied.

## From Kafka to Kafka on one machine

```sh
sudo bench/ram-disk /mnt/ram 28
bench/yardstick gen --out /dev/shm/eta --scans 30000000
taskset -c 16-31 faults/kafka/run speed --in /dev/shm/eta --dir /dev/shm/broker --work /mnt/ram/k --cores 4-7 --broker-cores 8-11 --runs 3
```

These commands time parcel-eta from Kafka to Kafka, exactly once, with 10 s epochs and no compression. Reprise records every operator, and Flink uses its own
connector and keeps its state on the heap. The runs alternate, and each one's output is checked. The time includes warming up, but not the broker's own work.
[Release 0.2.0](figures-of-0.2.0.md#kafka-to-kafka) was about twice as fast as Flink on one machine. [Scaling](#from-kafka-to-kafka) has release 0.3.0 on eight.

The journal has [the runs of release 0.2.0](figures-of-0.2.0.md#kafka-through-faults).

## From a line to its replay

The aim is 10 s from a whole output line to its verified replay, over a link of 100 Mbit/s and 30 ms. `bench/fetch` times `find`, `fetch` and `replay` through such a link, each in a
new JVM with nothing cached but the launcher's classes.

```sh
bench/yardstick gen --out in --scans 30000000
bench/fetch --in in --samples 5 --rate 1000000     # with the cluster up, and then down
bench/fetch --in in --samples 3                    # the same for an epoch that was recorded at saturation
```

It is quickest when a node is up, since only the bundle then crosses your link. For 12 lines from 30M scans that were recorded at saturation, on a quiet machine, that took 3.6 to 4.7 s.
With the cluster down it took 6.3 to 10.3 s, and one of the 12 missed the aim. A larger epoch takes longer with the cluster down.
In [release 0.2.0](figures-of-0.2.0.md#from-a-line-to-its-replay), a whole task's epoch replayed in about the CPU time that production had spent on it, plus a second to start.

Each epoch also costs a little, however small it is. `bench/find` times searches of as many small epochs as 72 hours have. With
[release 0.2.0](figures-of-0.2.0.md#searches), they took a few seconds on a directory, and under ten on MinIO.

## Trials

The aim is that an hour of a pipeline at a tenth of its peak takes under ten minutes, on the cores that the pipeline has. `bench/try` measures that for parcel-eta. On 4 cores of a quiet machine, one run over 111 s of recording gave 8 minutes for an hour
with unchanged code, and 11.4 minutes with code that changes 8 million lines. [No whole hour has been tried](history.md#speed).

## Faults

A campaign is all the rounds of `faults/run`, and it passes only if every round does. `--round` shares its rounds among several machines.
The figures below are from AMD EPYC virtual machines, whose speeds differ by up to a factor of two. The journal has
[the runs that failed, and why](fault-runs-of-0.3.0.md), and [those of release 0.2.0](figures-of-0.2.0.md#fault-runs).

### Faults on one machine

For this release, the journal has [every run, with its commit and its misses](last-round.md#checks-of-landing-4). All nine scenarios of `faults/run pressure` pass on `48f48c6e`.

The rest of this page's figures are of release 0.3.0 or earlier. These are from commit `3d5efdda`. Each of the 24 rounds runs as `faults/run --round N`, with its data on tmpfs, and takes 4 to 10 minutes. Eighteen had 7 cores each of one
machine, and six ran on a machine of 8 cores, one or two at a time. Every promise holds in them, and in the round under `strace`. Round 6 is counted from a second run,
because in its first the harness missed the moment for one fault.

| What | Result |
|---|---|
| Faults, half on MinIO and half on a directory | 528, of 135 kinds |
| Input records, and pipelines | 79.4 million, 838 |
| Output lost, duplicated, changed, retracted or early; captures torn, unpinned or rolled back | None |
| Epochs listed in full | 19,521 of 19,559 (99.8%) |
| Most gaps from one fault | 1, or 3 when a node is killed while the logs of three epochs wait on it |
| Gaps in the ledgers from a fault that kills no node | None |
| Captures replayed, all identical. The rest expire before an audit reaches them. | 18,956 of 19,521 |
| Bundles replayed with the store gone, all equal to the published bytes | 225 |
| Pipelines that a fault has to leave alone, and those that it restarts | 333, 0. One moved meanwhile, to even out load. |

The scenarios of `faults/run pressure` ran on 7 cores. A link that takes half of the logs costs no gap in 30 epochs, and nor does an outage of two minutes.
No record's commit comes more than 3.2 s late, against a limit of 4 s.

On `9d595c78`, `faults/kafka/run faults --seed 8` passes on 7 cores with `--brokers 1` and with `--brokers 3`, through 30 and 34 faults. No line is wrong, lost or doubled.
Of 168 and 193 epochs, one and two are gaps, and every capture replays identically.

### Backlogs

These runs give parcel-eta all of its input at once, with `reprise submit --wait`. The input comes from `bench/yardstick gen`, and settings are the defaults unless the table names one.
They are from a build that had no kernels yet.

| Machines | Scans | Faults | Epochs, and gaps |
|---|---|---|---|
| One of 8 cores, with the store on its own disk, which takes 1.4 GB/s | 84 million | None | 1, 0 |
| The same | 300 million | None | 3, 0 |
| Four nodes of 4 cores, and a store on four MinIO servers of 2 cores | 40 million | None | 1, 0 |
| The same, with `--epoch 5s` | 40 million | One node loses the store for 10 s. Another then loses power, and restarts. | 5, 0 |

On four nodes, `bench/yardstick check` finds every line right in both runs, and `reprise audit` replays the second identically.
On one machine, the input is 6 million scans over and over, and logs and output are freed a second after they land, so only gaps are checked.

### Recovery

This command times recovery. Four nodes take 50,000 records a second in 1 s epochs, with a few megabytes of state, and one of them is killed or paused. It reports the
time from the fault until tasks run again, until the first new commit, and until the pipeline has caught up.

```sh
REPRISE_JAVA_OPTS=-Xmx1g faults/run --timing --rounds 2 --faults 18 --rate 50000 \
    --only '^(kill|pause) (leader|worker|controller)$'
```

One such cluster on each store shares 8 cores. Times are the median and the longest of five or six, in seconds.

| Fault | Tasks run again | First new commit | Caught up |
|---|---|---|---|
| The leader's node is killed | 0.7, 1.4 | 1.6, 2.1 | 1.6, 2.8 |
| The controller's node is killed | 0.8, 2.4 | 1.7, 3.9 | 1.7, 6.1 |
| Another node is killed | 0.4, 0.9 | 1.3, 1.7 | 1.3, 2.4 |
| The leader's node goes silent | 5.7, 6.7 | 6.6, 7.9 | 8.1, 10.1 |
| The controller's node goes silent | 5.0, 5.8 | 6.0, 6.7 | 6.4, 8.2 |
| Another node goes silent | 5.5, 6.0 | 6.2, 7.2 | 7.2, 9.3 |

A killed node is noticed at once, because its connections close. One that goes silent is noticed [after 4.5 s](../docs/internals/architecture.md#failures).

**Under a heavy load with large state, output stays stale for far longer.** A lost node's tasks start elsewhere with nothing cached, and the pipeline goes at their pace.
[`bench/recovery`](../bench/README.md#recovery) times this. It ran on eight virtual machines of 2 cores, with everything recorded, `--epoch auto`, and a fault about every minute, which lasted 30 s.

| State in the store | Load | Fault | Until work has left the machine | Until output is as fresh as before |
|---|---|---|---|---|
| 30 GB or more, on seven servers | 2.2M scans a second, half of the peak | Killed, one run | 0.1 s | Not before the next fault, when it was 49 s old |
| 4 to 10 GB, on three saturated servers | 0.85M, a third to a half of the peak | Killed, five times | 0.1 to 1.1 s | 17 to 44 s, and once not before the next fault |
| | | Silent, twice | 4.4 and 4.8 s | 27 s |
| | | Slow, twice | 12 and 15 s | 34 s or more |
| | | Slow link, twice | 11 and 23 s | 64 s or more |
| | | Can't write, twice | 14 and 26 s | 47 s or more |
| | | Slow disk, twice | 25 s, and once not at all | 45 s or more |

Many of those faults came before the pipeline had recovered from the last. The targets are 20 s to fresh output after a kill, 40 s after a silence, and 30 s until work leaves a sick machine. They are missed for kills, and
with large state, and are not shown for the rest. [The journal](recovery.md) has each run.

Release 0.2.0 met faults with those that it had in [one-off runs](release-check.md). Repairs have met kills only in [runs by hand](fault-runs-of-0.3.0.md#repairs-through-kills).

[Performance](#the-cost-of-recording) has the cost of recording on a store that keeps up. To time a run on one that does not, limit its speed:

```sh
bench/run --cores 2 --nodes 2 --epoch 2s --store minio --store-limit 300
```
