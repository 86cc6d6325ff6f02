# The figures of release 0.2.0

These are the measurements and fault runs that the manual of release 0.2.0 (2a39dcf) published, word for word. Each was made on
that release or on the earlier commit that it names. They are the baseline for later work, and the only evidence for sizes that have not
been run again, such as the fleet. The commands are those of that release, and "this release" means 0.2.0.

Much has changed since. Records and lines are packed, so logs are several times smaller; logs wait for a slow store instead of becoming gaps;
and nodes publish their own output. The [manual](../README.md#documentation) describes today's product.

## Performance

All figures are for parcel-eta with 10 s epochs on JDK 25, and include JIT warm-up. bench/README.md defines
them. See also other traffic and hot keys, large state, fetching and replaying,
slow stores and recovery.

| Machine | What it is | Noise |
|---|---|---|
| A | 32 virtual cores of an AMD EPYC (Zen 5), with other work on the cores not in use | Repeats differ by up to 60% |
| B | 32 virtual cores of an AMD EPYC (Zen 3), otherwise idle | Up to 20%; twice that with two series at once |

A recorded scan writes 480 bytes, so four cores write 1.2 GB/s or more. Neither machine's disk held that: B's falls to 420 MB/s after
8 GB, and A's was shared. **On those disks, saturated runs had gaps.** So the store is ext4 on a block device in memory, unless stated.

```sh
bench/yardstick gen --out in --scans 60000000
sudo bench/ram-disk work 32 && sudo chown "$USER" work
```

### Throughput

Machine B, at f6f50a0. The engines ran in turn and wrote to the same device. Flink 2.3 and Jet 5.7 are
tuned, and record nothing.

```sh
bench/compare 3 "--in in --work work --cores 4" "" "--capture none" "--engine flink" "--nodes 3" "--engine jet" "RUN=CHECKOUT/bench/run"
```

| 60M scans on four cores | Thousand scans a second | Median against Flink | Peak resident GiB |
|---|---|---|---|
| Reprise, recording everything | 2,468, 2,460, 2,549 | **2.7x** | 1.7 to 1.8 |
| The same on three nodes, which share the cores | 1,812, 2,010, 1,929 | **2.1x** | 2.5 to 2.6 |
| The baseline, 2f7642b, on one node | 1,635, 1,709, 1,752 | 1.9x | 2.6 to 2.7 |
| Flink | 898, 986, 918 | 1 | 17, pre-touched |
| Jet | 962, 881, 894 | 1.0x | 16, pre-touched |

**The two series below ran at once**, on separate cores and devices.

| Cores | Scans | Reprise, recording everything | Flink | Jet | Median against the faster |
|---|---|---|---|---|---|
| 2 | 40M | 1,143, 1,200, 1,336 | 408, 396, 476 | 498, 445, 466 | **2.6x** |
| 8 | 60M | 3,898, 4,277, 4,483 | 1,413, 1,629, 2,067 | 1,418, 1,411, 1,832 | **2.6x** |

**The target of 3x is missed at every size.** No run had a gap. Except for the baseline, Reprise's first run in each row was checked: it was
right, and 88 to 92% of timers were prompt. Each node spends about 11 CPU seconds [warming up](compiling.md), which is
an eighth of a one-node run, and most of what three nodes lose.

### Scaling

`bench/report in work scaling`: 30M scans, machine A, 51da459, everything recorded with no gaps. One unchecked run each; those on 1 and
2 cores wrote to A's disk.

| Thousand scans a second | 1 core | 2 | 4 | 8 | 16 |
|---|---|---|---|---|---|
| Skewed depots | 642 | 1,644 | 3,404 | 4,823 | 5,256 |
| Even (`--zipf 0`) | 675 | 1,540 | 3,319 | 4,796 | 4,339 |

Skew is not the limit here; one hot key would be, at about 9M a second. From 8 cores up these runs
last 6 s, much of it warm-up, and write over 2 GB/s to one device, so they do not show how a long run scales. On B, the medians above
rise 2.1 times from 2 cores to 4, and 1.7 times from 4 to 8. At 511faa5, 16 cores of B gave 5,835 on 60M scans, and 7,169 unrecorded.

### Memory

One unchecked run each on machine A, as published at 573bf0b, of 30M scans on 4 cores, as in `bench/report in work memory`. Peak resident GiB, with thousand
scans a second:

| Engine | Most memory | Least within 5% of that speed | With less |
|---|---|---|---|
| Reprise, `--memory` 8g, 1536m and 1g, 384 MB heap | 1.1 (3,187) | 1.1 (3,304) | 1.2 (2,636) |
| Flink, heaps of 16, 8, 3 and 2 GB | 16.7 (1,247) | 8.8 (1,225) | 3.8 (1,092), 2.8 (873) |
| Jet, the same | 16.2 (1,374) | 8.2 (1,307) | 3.2 (1,094), 2.2 (723) |

Those runs of Reprise are barely an epoch long. One node peaked at 1.4 to 2.1 GiB in the runs under Throughput. On 100M scans and a shared disk it took
2.3 GiB, and had gaps with `--memory 2g` or less: logs get a quarter of that, which lasts a quarter of a second if the store stalls.

### The cost of recording

The runs of `bench/report in work capture dir` and `minio`, at saturation on 4 cores of machine B, in turn. The directory's are of 60M scans at
f6f50a0; MinIO's are of 50M at bc20694. **Only the row with 4 tasks on a directory had the machine to itself**; the others ran beside another series, on
other cores and devices. No run had a gap, and each store's first recorded run was checked. In thousand scans a second, with the loss by the medians:

| Store | Tasks an operator | `--capture none` | `all` | Lost |
|---|---|---|---|---|
| Directory | 64 | 2,328, 2,045, 2,290 | 2,002, 1,803, 2,053 | **13%** |
| Directory | 4 | 3,092, 2,622, 2,635 | 2,468, 2,460, 2,549 | **6%** |
| MinIO | 64 | 1,881, 1,867, 1,539 | 1,320, 1,391, 1,399 | **26%** |
| MinIO, keyed operators only | 64 | The same | 1,543, 1,699, 1,593 | **15%** |
| MinIO | 4 | 2,556, 2,351, 2,405 | 2,000, 1,757 | **22%** |

**The target of 10% is missed in every row but the second,** whose three rounds lost 20, 6 and 3%. On S3, a pipeline that is far behind sheds its sources' logs
by default, which the fourth row shows is not enough.

- In the third and last rows, and in the first round of the second, each recorded run lasted long enough for one more barrier than the unrecorded
  ones, which may be half of the loss.
- At bc20694, beside MinIO's series, the directory lost 16% with 64 tasks and 19% with 4.
- With the machine to itself, an earlier build (d3e3b72) lost 13, 9, 22, 21 and 14% in these rows.
- A profile puts the recorder's own work at 5 to 8% of a scan. [The journal](recording-cost.md) has that, and what is known of the rest.
- Output went to a folder, and fetching it back from MinIO weighs on both sides.

| | Unrecorded | Recorded |
|---|---|---|
| Barrier to commit, directory, 64 tasks | 1.8 to 2.0 s | 1.7 to 1.9 s |
| The same on MinIO | 2.1 to 2.3 s | 1.7 to 2.0 s |
| Log bytes a scan at saturation | | 332 to 336; 161 for keyed operators only |
| The same at 1M scans a second (`bench/report in work bytes`, machine A) | | 160 |

Output adds 130 bytes a scan and state 10 to 20. Saturated cores neither compress nor index logs, so
fetching a key from such an epoch reads all of its task's log.

### Latency

`bench/report in work latency 2500000`: 40M scans fed open-loop through 64 followed files at 1.25M a second, half of peak, on 4 cores of
machine B, at f6f50a0, beside the two-core series. Everything was recorded with no gaps, the first 8 s are left out, and the first run was checked.

| Milliseconds | Each of three runs |
|---|---|
| Source to operator output, p50 | 3.5, 4.1, 3.3 |
| p99 | 56, **155**, 43 |
| p99.9 | 86, 233, 88 |
| Barrier to committed output, median | 1,236, 1,470, 1,063 |
| Worst of 4 barriers | 1,245, 1,906, 1,237 |

- The target for p99 is 100 ms, which one run missed. At d3e3b72 the tail came from barriers; in most other seconds, p99 was 7 to 50 ms.
- A fresh node is about a second behind for its first few seconds.
- A quiet file is looked at every 100 ms, which a line that arrives alone may have to wait.
- With the leader's node killed at peak, p50 was 7.3 s, p99 9.7 s and p99.9 9.8 s, and barrier to committed output 2.0 s. The kill rolls
  back the open epoch, and at peak there is no speed to spare for catching up. That is one unchecked run on A, as published at 573bf0b, with 2 gaps, and its feeder
  was up to 1.4 s late: `bench/latency --in in --rate 2500000 --nodes 3 --warm-up 8s --kill-after 14s`.

### The command line

`bench/commands`, on a local cluster on machine A, worst of five:

| `--help` | `status` | `nodes` | `captures` | `find` | `fetch` | `replay` |
|---|---|---|---|---|---|---|
| 0.26 s | 0.36 s | 0.33 s | 0.30 s | 0.44 s | 0.53 s | 0.58 s |

## Other traffic

The engine was tuned on one input. These are the others, beside Flink. Performance has the main figures.

parcel-eta on 30M scans with 10 s epochs, recording everything to tmpfs, on four pinned cores of a 32-core AMD EPYC (Zen 3)
virtual machine, at 7bd6f07. The engines ran in turn, three times. Three or four inputs ran side by side on separate cores, and
JIT warm-up weighs on runs this short, so compare the rows with each other and not with the main figures.

```sh
bench/yardstick gen --out in --scans 30000000 OPTIONS
bench/compare 3 "--in in --cores 4 --work /dev/shm" "--engine flink" ""
```

| Input | Options | Reprise, thousand scans a second | Flink | Ratio of medians |
|---|---|---|---|---|
| The one tuned on | | 1,681, 1,497, 1,574 | 705, 715, 803 | 2.2x |
| Even depots | `--seed 7 --zipf 0` | 1,607, 1,483, 1,554 | 618, 610, 767 | 2.5x |
| One depot with 83% of scans | `--seed 8 --zipf 3` | 1,703, 1,626, 1,614 | 786, 852, 955 | 1.9x |
| Non-ASCII ids | `--seed 9 --ids unicode` | 1,016, 995, 1,061 | 489, 452, 519 | 2.1x |
| Ids of 45 and 23 bytes | `--seed 10 --ids long` | 1,088, 1,121, 1,009 | 429, 411, 386 | 2.6x |
| Fields in another order on each line, and nested unknown ones | `--seed 11 --fields shuffled` | 1,256, 1,271, 1,126 | 635, 740, 587 | 2.0x |
| Ten times the parcels in flight | `--seed 12 --scans-per-event-second 100000` | 1,221, 1,371, 1,085 | 434, 512, 474 | 2.6x |

No run had a gap. Reprise's output was checked in the first run of each row: it was right, and 87 to 91% of timers were prompt.
The last input ends before any parcel's timer is due. **No row reaches the target of 3x.**

### One hot key

A key's events are handled by one task, in order. With a single depot, `estimate` took 104 to 110 ns a scan on a Zen 5 core,
leaving out the exchange and the log's copy. So one key can't pass about 9M events a second there, however many cores there
are. To go further, add a salt to the key and combine the results in a second operator.

## Nexmark

Six Nexmark queries and parcel-eta from Kafka to Kafka, on Reprise recording every operator and on Flink 2.3 recording nothing. Reprise was
faster in every pair of runs. **The geometric mean is 2.02 times Flink in elapsed time and 2.18 in CPU time.** The aim is 2, and in elapsed time the margin
is smaller than the noise.

| Workload | Elapsed s, Reprise | Flink | Ratio | CPU s, Reprise | Flink | Ratio |
|---|---|---|---|---|---|---|
| 1: convert each bid | 8.5, 8.3, 7.8 | 24.1, 18.9, 16.3 | 2.28 | 29.4, 30.2, 27.7 | 88.4, 68.8, 60.3 | 2.34 |
| 3: join sellers and auctions | 7.4, 7.3, 6.5 | 13.1, 13.2, 20.9 | 1.81 | 26.1, 26.0, 23.1 | 49.3, 49.0, 43.6 | 1.89 |
| 5: hottest item, sliding windows | 12.0, 11.0, 11.2 | 28.9, 28.0, 34.5 | 2.58 | 44.5, 41.2, 41.7 | 113.2, 110.0, 135.2 | 2.72 |
| 7: highest bid, tumbling windows | 12.9, 9.7, 11.3 | 16.4, 15.9, 15.9 | 1.41 | 47.8, 35.8, 41.6 | 61.6, 61.2, 61.1 | 1.47 |
| 8: new sellers, window join | 8.7, 7.8, 9.3 | 12.7, 11.2, 13.3 | 1.47 | 31.6, 28.4, 33.8 | 49.1, 43.0, 49.6 | 1.56 |
| 11: bids in each session | 10.1, 8.4, 8.7 | 25.4, 30.9, 26.8 | 3.09 | 36.3, 30.5, 31.2 | 99.0, 120.0, 104.2 | 3.34 |
| parcel-eta, Kafka to Kafka | 41.3, 23.5, 22.7 | 47.2, 47.1, 43.3 | 2.00 | 78.6, 70.8, 70.3 | 185.0, 183.1, 169.3 | 2.59 |
| **Geometric mean** | | | **2.02** | | | **2.18** |

Every run is shown, in order, and a ratio is Flink's median over Reprise's. No run of Reprise had a gap in its recording. All six runs of a query
wrote the same lines, by count and sum of hashes, and parcel-eta's output passed its checker each time.

### Method

A query reads 60M events, 11 GB of JSON, and parcel-eta 30M scans. Each engine has four pinned cores and commits exactly once every 10 s. The clock
includes JIT warm-up but not cluster start-up. The machine was a 32-core AMD EPYC virtual machine with JDK 25, running nothing else. The queries ran at
commit 49c7023, and parcel-eta at 4af507a. bench/README.md describes the queries and Flink's tuning.

```sh
sudo bench/ram-disk /mnt/ram 28
bench/run --nexmark 3 --scans 60000000 --keep --capture none --work /dev/shm/g && mv /dev/shm/g/*/in /dev/shm/nex
bench/nexmark/run 1 "1 3 7 5 8 11" --in /dev/shm/nex --work /mnt/ram --cores 4-7    # three times
```

### Limits

- **Queries 3, 7 and 8 are under 2 times,** and 7 is the weakest. In those, much of the work is reading and decoding lines, which
  Reprise also has to record. [The journal](nexmark.md) has the profile.
- **The runs are noisy.** The host had other tenants, and one engine's runs of one workload differ by up to 1.8 times. Taken round by round, the
  geometric mean is 1.82, 2.10 and 2.19 in elapsed time, and 2.11, 2.26 and 2.18 in CPU time.
- **Both engines write to a disk in memory,** whose copying is charged to neither. Reprise logs about 200 bytes an event, over 1 GB/s here.
  On a slower disk, recording gives way.
- **Runs are short.** Compiling costs Reprise 3 to 5 CPU-seconds of each, and most of its runs meet one barrier or none before the input ends.
  Its nodes start from a cache of classes, as they do for any user. Flink runs without one, since one made it no faster beyond the noise.

## The fleet

What 400 pipelines did on 60 to 1,000 nodes, on separate machines, and how to run the same. Operations covers
draining and isolation, and Architecture placement.

### The load

`bench/fleet` submits 400 copies of one pipeline, with 30 s epochs. Each scan is about 170 bytes of JSON, and is shuffled twice: by parcel,
to weigh its journey, and by depot, into one-minute windows. One depot has a tenth of all scans.

| Pipelines | Scans a second, at speed 1 | Parallelism |
|---|---|---|
| The largest | 570,000 | 29 |
| The next 79 | Falling as rank^-1.2, to 3,000 | 13 to 1 |
| The other 320 | 0.2 each | 1 |

Sources compute their input inside the nodes, so its cost is in the figures, but reading a network is not. Output is a line for about
one scan in 60. `check` works every line out again with no engine. The machines are virtual, with 2 cores (AMD EPYC) and 8 GiB each, and 2 ms
apart. Their traffic goes through tunnels that use those cores: 180 to 260 MB/s each, at 2 to 2.8 CPU-seconds a GB. Processors differ by up to
a factor of two. The store is spread over MinIO servers of one or two cores, each with 24 GB of disk that takes about
340 MB/s. Nodes use TLS, and the store plain HTTP. Every figure is from one run, of the commit that its section names. "An earlier build" is one
from before `b6b2a26`.

```sh
export REPRISE_STORE='s3://BUCKET/fleet?endpoint=http://store{1...12}:9000'
REPRISE_JAVA_OPTS=-Xmx1500m reprise node --dir DIR --listen 0.0.0.0:7400 --advertise HOST --memory 4g   # on each machine
bench/fleet submit --pace /var/tmp/pace --out 's3://BUCKET/out/%s?endpoint=http://store{1...4}:9000'
echo "$START 1" >>/var/tmp/pace      # on each machine and here: from this time in epoch milliseconds, speed 1
bench/fleet report --pace /var/tmp/pace --from "$START" --seconds 900      # a/b/c is median, p99 and greatest
bench/fleet requests http://store{1..12}:9000
bench/fleet check
```

On one machine, use `reprise cluster up` and `submit --rate 30000 --rate-a-task 3000`.

### Two million scans a second

60 nodes and 12 storage servers, for 15 minutes after one to warm up, with everything recorded, in an earlier build.

| | |
|---|---|
| Scans a second | 1,999,000 |
| Epochs listed with every operator | 12,246 of 12,246 |
| Lag at barriers, p99 | 36 ms; from 15 to 59 ms in each 90 s, with no trend; 594 ms at worst |
| Barrier to commit | Median 10 ms, p99 99 ms, 923 ms at worst |
| CPU | 15 of the 120 cores in the nodes, 29 with the tunnels; 1.1 in MinIO |
| Output | All 33 million lines right |
| Captures replayed on another machine | 5 of 5 identical |

Barrier to commit ends when the leader starts to write the commit, so it leaves out that one write. The run had 300 moves for load, at
barriers, under a [looser rule](placement.md) than this release's.

| The store, an hour | Count | At S3 Standard's list prices in us-east-1 |
|---|---|---|
| Writes | 690,000 | $3.45 |
| Listings | 171,000 | $0.85 |
| Reads | 358,000 | $0.14 |
| Bytes written, and read | 652 GB, 22 GB | Free within a region |

That is $4.45 an hour in requests. Logs are 550 GB of the bytes, so 72 hours of captures hold 40 TB or more, for about $1.25 an hour. The
prices are $0.005 and $0.0004 for 1,000 requests, and $0.023 a GB-month. That build published a file with one request, where this release takes three.

#### The ceiling

The same mix on 60 nodes and 96 one-core servers, at `c35d772`, with 60 million scans a second offered. The four runs were made in this order
on the same nodes, and each is measured for a minute after 15 s.

| | Scans a second | Epochs listed | Barrier to commit, p99 | Logs |
|---|---|---|---|---|
| Capture off | 42.5 million | | 0.47 s | |
| Everything recorded | 31.6 million | All 844 | 0.62 s | 4.6 GB/s |
| Capture off | 44.1 million | | 0.44 s | |
| Everything recorded | 31.8 million | All 837 | 0.68 s | 4.0 GB/s |

**Recording costs 26 to 28% here, against a target of 10%.** It more than doubles the bytes that nodes send, which cost these machines much CPU. The busiest
machines then have no idle time, and a wide pipeline goes at the pace of its busiest. All output of all four runs was right, and the one capture
that was replayed on another machine was identical.

#### Failures

The same 2 million scans a second in an earlier build, with a fault every 40 to 55 s. Times run from the command that caused it, which took up to 2 s to cut a
network, until the next attempt's tasks were started.

| Fault | Pipelines touched, of 400 | Resumed, median | Slowest |
|---|---|---|---|
| A node killed | 7 | 0.3 s | 0.4 s |
| A machine's power cut, twice; one was the controller | 6, 9 | 0.9 s, 0.8 s | 1.1 s |
| Six nodes killed | 46 | 1.2 s | 1.4 s |
| A machine cut off | 7 | 5.1 s | 5.3 s |
| Six machines cut off | 47 | 7.2 s | 7.6 s |
| A machine cut off from the store alone | 5 | 13.8 s | 14.1 s |

The slowest 1% of the 127 recoveries took **14 s**, in a build that gave a node 15 s when it lost only the store. Every touched
pipeline had caught up by its next barrier. All 4,193 epochs were listed, all output was right, and 4 of 4 captures replayed identically.

This release gives such a node 9 s, which has been timed only on five machines, at `cb08946`. When two of three remaining nodes lost the store, a pipeline
with tasks there was restarted without them after 8.4 s, and those that they led after 13.5 s.

### A thousand nodes

250 machines, each with four nodes (`-Xmx512m -XX:ActiveProcessorCount=1`, `--memory 800m`) and one of the store's 250 servers. The mix is
`submit --rate 18000000`, so that the largest pipeline is 256 tasks wide, on 256 nodes. At 2 million scans a second, in an earlier build:

| | |
|---|---|
| From starting all processes to 1,000 members | 14.6 s; half had joined after 7.8 s |
| The controller's node | 0.21 of a core, its two pipelines included; 0.04 on the control thread |
| The controller killed | A new one answered with 999 members within 4.0 s. Three pipelines were touched, and resumed after 4.1 s. |
| 100 nodes killed at once | 74 pipelines were touched. The median resumed after 0.9 s, **the slowest after 16.7 s**. |
| Epochs listed in those two minutes | All 1,823; barrier to commit p99 1.2 s |
| Output, after the load had been raised | All 75 million lines right; 2 of 2 captures replayed identically on another machine |

That build started tasks before their nodes were connected, and the wide pipeline took five attempts. `c35d772` waits for the connections. It ran the same mix
on 630 nodes, again two to a core, with 195 servers on the same machines:

| | |
|---|---|
| From starting all processes to 630 members | 15 s |
| The 256-wide pipeline | Started at its first attempt. No handshake timed out in the whole run. |
| 64 nodes killed at once | 72 pipelines were touched. The median resumed after 1.8 s, **the slowest after 10.0 s**. |
| 400 s, with that fault | 1.99 million scans a second; all 5,829 epochs listed; barrier to commit p99 3.0 s |
| Output | Not checked: the run ended before any was due |

These machines were saturated, and pipelines were moved for load about once a second in all, some of them over ten times.

For throughput, each size has the same machines, 0.4 pipelines for each node, and 54,000 scans a second offered for each node, all recorded, in an earlier build:

| Nodes | Machines | Offered | Scans a second | For each node | Epochs listed | Barrier to commit, p99 |
|---|---|---|---|---|---|---|
| 15 | 4 | 0.81 million | It kept up | 54,000 | 12 of 12 | 1.4 s |
| 60 | 15 | 3.2 million | 2.96 million | 49,000 | 48 of 48 | 2.1 s |
| 250 | 63 | 13.5 million | 10.5 million | 42,000 | 203 of 203 | 2.3 s |
| 1,000 | 250 | 54 million | 28.6 million | 29,000 | 908 of 908 | 2.3 to 4.0 s |

Output was checked in the first three rows. The largest pipeline's hot key is one task's work, which probably explains some of the fall.

### Three terabytes

`submit --state-gb 3200 --rate-a-task 9500` first gives each busy pipeline accounts of 8 KiB, which can't be compressed. Each is a day's window, kept by
a keyed operator with a timer, which shows its contents whenever it is charged. One scan in 200 charges an account that nothing has touched
since: 10,000 cold reads a second.

255 nodes wrote **3.18 TB of live accounts** to 250 servers in 12 minutes, at `ae6f576`. They were then killed, and 60 were started at `f7d1ace`, each with
53 GB of state, an empty disk cache of 6 GB, and nothing in memory. 55 of their machines also ran a server. The first three rows are of three minutes each way.

| | Capture off | Everything recorded | Target |
|---|---|---|---|
| Scans a second, of 2 million offered | 2.00 million | 2.00 million; all 2,420 epochs listed | 2 million |
| Lag at barriers, p99 | 35 ms | 82 ms | |
| Barrier to commit, p99 and worst | 0.66 s, 2.0 s | 0.57 s, 1.5 s | p99 2 s |
| Scans a second, of 10 million offered, for 52 s | 7.6 million | **6.4 million**; all 692 epochs listed | Within 10% |

The last row's 16% is rough: the runs followed each other with a growing backlog, and barrier to commit had a p99 of 22 s off and 8.6 s on.

| At 2 million a second, recorded | Measured | Target |
|---|---|---|
| A machine's power cut | 10 pipelines touched, which resumed within 0.9 s | 5 s |
| A machine cut off | 9 touched, which resumed within 5.3 s | 12 s |
| Their lag at the next barrier | Under 0.9 s | |
| `find`, `fetch` and `replay` of a recent line's key, at 100 Mbit/s and 30 ms | **10.03 s** in the largest pipeline, 7.7 s in the next and 4.5 s in a small one; identical, from 39 KB bundles | 10 s |
| Tasks' epochs replayed on another machine | 3 of 3 identical | |
| Output of the whole run | All 76 million lines right | |
| The store, an hour | 46 million reads and 1.3 million writes and listings: $25 | |

Writing the state so fast left a backlog of compaction, which went on at 2 to 3 GB/s through both three-minute stretches. The nodes' machines were two thirds
busy, and the store ended with 4.8 TB. In the first minute after the cold start, barrier to commit had a p99 of 4.5 s, and one pipeline stood still for about 200 s,
waiting for a merge. `ef0df25` removes that wait, but has not been run at this size.

### What a pipeline costs when idle

200 pipelines of 0.2 scans a second, on one node with MinIO beside it, on a shared 32-core machine (`submit --pipelines 200 --busy 0`).

| For each | Measured | Target |
|---|---|---|
| Heap | 0.7 MB, of which half is the node's own alarm | Under 5 MB |
| CPU | 0.085% of a core, of which a quarter was still the compiler | Under 0.1% |
| Store requests an epoch | 9.7: 5.9 writes, 2.7 listings, and 1 to publish | A handful |

After 1,000 submissions and cancellations, a node had the class loaders and open files that it began with, and 165 more classes and 8 more
threads. An ended pipeline keeps its leader, for its captures' sake and even after they expire, at 11 KB of heap and 0.001% of a core.

## Fault runs

All are from AMD EPYC virtual machines, and of commit `f6f50a0` unless they name `9c22482`. The later one differs only in how it reads an S3 reply
with no body, and in the harness. The one change since, `aec387a`, is to `submit --wait`.

### Faults on one machine

The 24 rounds of `faults/run` were shared among six machines with `--round`, and took 7 to 9 minutes, or 18 on one slow machine. Each had 8 cores, which it
saturated, and data on tmpfs. No output or capture was wrong, but **both campaigns failed**, in the rounds listed below.

| | `f6f50a0` | `9c22482` |
|---|---|---|
| Faults, of 100 kinds, half on MinIO and half on a directory | 528 | 528 |
| Input records, and pipelines | 82.6 million, 737 | 79.3 million, 738 |
| Output lost, duplicated, changed, retracted or early; captures torn, unpinned or rolled back | None | None |
| Epochs listed in full | 20,394 of 20,469 (99.6%) | 19,551 of 19,628 (99.6%) |
| Most gaps from one fault | 2, or 4 when log uploads were slowed | 3 |
| Captures replayed, all identical. The rest expired before an audit reached them. | 18,879 of 20,424 | 18,572 of 19,581 |
| Bundles replayed with the store gone, all equal to the published bytes | 161 | 157 |
| Pipelines that a fault had to leave alone, and those that restarted | 311, 0 | 332, 0 |

| Commit | Rounds | Check | What happened |
|---|---|---|---|
| `f6f50a0` | 17 | `FEW_GAPS` | After a `SIGTERM`, a source went unrecorded for an epoch. |
| `f6f50a0` | 7 | `CHECKED` | The harness read an output file before it was published. It now waits. |
| `9c22482` | 6, 16 | `FEW_GAPS` | A source went unrecorded for an epoch, after an upgrade and after a `SIGTERM`. |
| `9c22482` | 5, 23 | `FEW_GAPS` | A fault cost three gaps, of which two or three lacked only the source. |
| `9c22482` | 9 | `RECOVERS` | All nodes were killed just as they took a pipeline, and stayed down for 12 s. `submit --wait` exited with 4, `no cluster is up`, and the pipeline then ran. It now waits. |

On saturated cores logs are late, so a pipeline may stop recording its sources for a few epochs, even with no fault in force.
A node that loses the store for about 4 s can have the same effect. Rounds 5, 6, 9, 16, 17 and 23 were run once more on `9c22482`, two at a time on 8 cores:
round 5 failed again, on that fault, and the others passed.

Two more rounds with `--seed 3`, the round under `strace`, and 78 cuts of the controller's links kept every promise. So did all of
`faults/run pressure`. Kafka has its own figures.

### Recovery

Seconds from the fault, as median and longest of six. Four nodes took 50,000 records a second in 1 s epochs, with
state of a few megabytes; one such cluster on each store shared 8 cores.

| Fault | Tasks run again | First new commit | Caught up |
|---|---|---|---|
| The leader's node is killed | 0.43, 0.77 | 1.36, 1.46 | 1.36, 1.46 |
| The controller's node is killed | 0.54, 0.99 | 1.37, 1.60 | 1.37, 1.60 |
| Another node is killed | 0.62, 0.91 | 1.25, 1.52 | 1.25, 1.52 |
| The leader's node goes silent | 4.89, 5.52 | 5.82, 6.16 | 5.82, 6.92 |
| The controller's node goes silent | 4.78, 4.89 | 5.58, 5.73 | 5.71, 6.43 |
| Another node goes silent | 4.81, 4.99 | 5.67, 5.78 | 5.67, 6.47 |

```sh
REPRISE_JAVA_OPTS=-Xmx1g faults/run --timing --rounds 2 --faults 18 --rate 50000 \
    --only '^(kill|pause) (leader|worker|controller)$'
```

On the saturated cores above, the longest waits for tasks to run again were 9.3 s after a kill, 12.7 s after a silence, and 14.3 s after a
node lost only the store.

### Faults on separate machines

Machines with 2 or 4 cores, at 10,000 records a second. Every promise held.

| Cluster | Faults | Epochs listed and identical on replay |
|---|---|---|
| Four machines with TLS, and MinIO on a fifth | 4 power cuts (2 of all four), 6 partitions, 3 pauses, 1 machine destroyed and replaced | 361 of 361 |
| Three nodes and a directory store on one machine | 8 power cuts | 200 of 200 |

Not tested: Amazon's own S3, a power cut of the S3 server, a network file system, and clock skew between real machines. The harness has no
forks, steps back, redirects, dead letters, readers that move files, input files that go, state far larger than memory or store on several servers;
those met faults in [one-off runs](release-check.md).

## Kafka through faults

```sh
faults/kafka/run faults --dir /tmp/faults --brokers 3 --seed 8
faults/kafka/run sink --dir /tmp/sink --brokers 1 --controller within --blows 24
```

`faults` runs parcel-eta from Kafka to Kafka on three nodes, over 600,000 scans. It kills nodes, kills or pauses the leader at a commit or in an open transaction,
and kills a broker in one, also for longer than the transaction timeout. With `--controller within`, the default for one broker, each broker is a controller too.
It checks every line, deletes the topics, stops Kafka, replays bundles that it fetches by the ids in the headers, and audits every capture.

These runs are of commit `f6f50a0`, one at a time on eight cores. In each, no line was wrong, lost or doubled, and all 10 bundles and the audit were identical.

| Brokers | Controller | Seed | Faults | Records aborted in Kafka | Epochs, and those with a gap |
|---|---|---|---|---|---|
| 1 | Within | 8 | 22 | 68,761 | 139, 0 |
| 1 | Within | 41 | 25 | 33,894 | 138, 1 |
| 3 | Apart | 8 | 17 | 20,618 | 139, 0 |
| 3 | Apart | 42 | 16 | 26,592 | 130, 0 |
| 3 | Within | 43 | 20 | 22,087 | 135, 0 |

`sink` kills brokers, with writes unreplicated, under four outputs that do nothing but commit. Nothing was lost, doubled, out of order or stalled in 12 kills
among three brokers. [The journal](release-check.md#one-duplicate-in-kafka) has the runs on earlier commits. `TornIT` tears transactions on purpose, on real brokers.

## Kafka to Kafka

```sh
sudo bench/ram-disk /mnt/ram 28
bench/yardstick gen --out /dev/shm/eta --scans 30000000
taskset -c 16-31 faults/kafka/run speed --in /dev/shm/eta --dir /dev/shm/broker --work /mnt/ram/k --cores 4-7 --broker-cores 8-11 --runs 3
```

parcel-eta from Kafka to Kafka, exactly once, with 10 s epochs and no compression. Reprise records every operator, with no gaps; Flink 2.3 uses its own
connector and the heap. Every run's output is checked. The runs alternate, warm-up is included, and the broker's own work is not.

On four cores, Reprise takes 0.7M to 1.3M scans a second and Flink 0.6M to 0.7M. By the medians of three runs, that is 2.6 times Flink for each CPU-second,
and 2.0 times in elapsed time. Reprise leaves a core or more idle on average: its time includes starting `submit`, and the last
epoch is published only after it commits. Nexmark has each run, and the machine.

## Large state

Both tables are from 4 cores of a 32-core Xeon VM whose other cores were busy, with a directory store. The kernel's page cache held
the files and is not counted as resident memory, so a slow disk would add to these times.

`bench/state --sensors N` fills a day's window with a kilobyte a key, feeds it 10,000 skewed readings a second in 2 s
epochs, kills the node and erases its disk, fetches a key, rescales, checks every output and audits every capture. The node
has `--memory 128m`, a 160 MB heap and `--disk 1g`. Every output was right, and every capture replayed identically.

| State, one run each | 51 MiB | 569 MiB | 5,198 MiB |
|---|---|---|---|
| Peak resident memory | 403 MiB | 420 MiB | 445 MiB |
| State's pause at a barrier, median | 66 µs | 57 µs | 41 µs |
| Barrier to commit, median | 19 ms | 16 ms | 11 ms |
| Uploaded in an epoch, mean (compaction included) | 15 MiB | 23 MiB | 25 MiB |
| Starting a new node to its first commit, election included | 5.9 s | 5.8 s | 5.9 s |
| `reprise fetch --key` | 0.8 s | 0.7 s | 0.8 s |
| `reprise rescale` to the next commit | 2.1 s | 2.1 s | 2.1 s |
| Epochs with a gap | 0 of 18 | 0 of 18 | 0 of 38 |

The largest state is over ten times the whole process. `--memory` is not a limit on the process, which also holds the heap and
the JVM itself.

### Beside Flink on RocksDB

Parcel-eta on 12 million scans, the two engines in turn on the same four cores, three times, with the files that they write on tmpfs and every output checked.
The state is about 1.2 GB as Flink checkpoints it, and 1.6 GB in Reprise's memory. The memory for state is Reprise's `--memory`, and 256 MB of managed memory for Flink,
which keeps its timers outside that, on a 2.5 GB heap. With 64 MB it did not finish in 600 s.

| Engine and memory | Scans a second | Peak resident memory | Times Flink, in each round | Runs with a gap |
|---|---|---|---|---|
| Flink, 256 MB | 150,000; 142,000; 144,000 | 3.4 GiB | | |
| Reprise, 256 MB | 614,000; 540,000; 539,000 | 0.5 to 0.6 GiB | 4.1, 3.8, 3.8 | 0 of 3 |
| Reprise, 128 MB: a tenth of the state | 496,000; 543,000; 470,000 | 0.5 GiB | **3.3, 3.8, 3.3** | 2 of 3 |
| Reprise, 64 MB | 314,000; 272,000; 232,000 | 0.4 GiB | 2.1, 1.9, 1.6 | 1 of 3 |

- The aim is 3 times at least, and 5 at best. Reprise records every operator, and Flink nothing. A run with a gap left part of one epoch unrecorded, and so did less work.
- Both engines have all of their state on the local disk. With `--disk 512m`, most reads go to the store, and one run at 128 MB gave 286,000, which is 2.0 times, with a gap.
- That run, and the third at 64 MB, may have shared their cores with other work. There is no run with equal total memory.
- No timer is due before this input ends, so both engines fire 11 million at the end.

```sh
bench/yardstick gen --out IN --scans 12000000 --scans-per-event-second 40000 --depots 10000
REPRISE_JAVA_OPTS="-Xmx192m -Xmn64m" bench/run --in IN --memory 128m --disk 2g --work /dev/shm
YARDSTICK_JAVA_OPTS="-Xms2560m -Xmx2560m -Xmn256m -Dbuckets=65536" taskset -c 0-3 bench/yardstick flink --in IN --out /dev/shm/OUT \
  --state rocksdb --set taskmanager.memory.managed.size=256mb,state.backend.rocksdb.memory.partitioned-index-filters=true,\
taskmanager.memory.network.min=64mb,taskmanager.memory.network.max=64mb
```

`-Dbuckets` is 256 for each MB of managed memory. The default suits 4 GB, and makes Flink flush without pause under these limits.

`bench/stores/run reprise|rocksdb` times the two stores alone. [The journal](state-on-disk.md) has those figures for 0.1.0,
and what retained snapshots cost.

## Slow and full stores

All are from shared 32-core virtual machines that were busy with other work.

### A steady load

`faults/run pressure` feeds three nodes 50,000 records a second in 2 s epochs, makes trouble for the store,
checks the output, and replays every capture. It needs `minio`, and user namespaces. In the epochs below,
`#` is a whole capture, `k` one without its source, and `.` a gap. There is one run of each.

| Scenario | Epochs meanwhile | Longest wait beyond an epoch | Epochs until capture is whole again |
|---|---|---|---|
| `throttled`: room for checkpoints and half of capture | `##kk..kk..kk..kk..kk..kk..kk..` | 3.7 s | 1 |
| `throttled --share 0.85` | `##kk.kkkk..kkkkkkk..kkkk..kk..` | 1.8 s | 1 |
| `full_directory`: captures fill the disk | `#################.#k###.##.#.#` | 0.4 s | 1 |
| `full_s3` | `############.#.#.#.#.#.#.#k.#.` | 0.1 s | 1 |
| `outage`: two minutes | None commits; the first does 0.6 s after | The outage | 2 |

The two full stores then have every last byte taken for 20 s, and committed 0.8 s (S3) and 0.5 s (the directory) after getting room.
`flapping` runs one input with capture off, on and flapping, and finds the same output each time.

### At saturation

Performance has the cost of recording on a store that keeps up. On one that does not,
`bench/run --cores 2 --nodes 2 --epoch 2s --store minio --store-limit 300` reached its last commit in 31.2 and 28.5 s, against 26.5
and 28.6 s with `--capture none`. That is 8% by the means and 15% in the worse pair, with 3 of 12 and 4 of 11 epochs listed.

Uploads of logs cost the node about 0.1 ns of CPU a byte to MinIO, and 0.025 to a directory.

## From a line to its replay

From a whole output line to its verified replay: `find --limit 1`, `fetch` and `replay`, each in a new JVM with nothing cached
but the launcher's classes, over a proxy of 100 Mbit/s and 30 ms. Each cell is the range over five lines of parcel-eta. One node, MinIO and the
commands shared six cores of a busy 32-core AMD EPYC virtual machine, at 453931f, with MinIO's data on tmpfs; the node that was up was idle.

| Epoch | Cluster | Ordinary depot | Hottest depot | Parcel | Bytes over the link |
|---|---|---|---|---|---|
| 30 s at 1M scans/s | up | 2.4 to 2.7 s | 2.3 to 3.7 s | 2.4 to 2.5 s | under 0.1 MB |
| | down | 4.2 to 5.0 s (four lines) | 3.9 to 4.9 s, **and once 173 s** | 5.3 to 6.1 s | 8 to 38 MB, and that once 2.1 GB |
| 30M scans at saturation, in 10 s | up | 2.9 to 3.8 s | 3.5 to 4.2 s | 3.3 to 3.9 s | under 0.1 MB |
| | down | minutes | minutes | minutes | up to the epoch's 4 GB of output |

With the cluster down, the aim of 10 s is missed wherever the log has no filter: in all of a saturated epoch, and in any stretch for which
a pipeline fell behind, which is the likely cause of the 173 s. A saturated epoch of a full 30 s was not measured.

```sh
bench/yardstick gen --out in --scans 30000000
bench/fetch --in in --samples 5 --rate 1000000     # the first two rows
bench/fetch --in in --samples 5 --up-only          # the third; the last follows from the link's speed
```

A whole task's epoch at saturation replays from its bundle in about the CPU time that production spent on it, plus a second to start and compile.
For parcel-eta's four operators, three times each on four Zen 5 cores, 2 to 5 million events took 1.1 to 2.0 s, which is more than production's
second or so. 30 to 35 million took 3.6 to 8.9 s, and 26 s for the four against the node's 28 s of CPU.
In release 0.1.0, `bench/run --audit` audited about as fast as the pipeline ran, both on four cores: 18.5 s against
16.4 s, and 18.4 s against 19.1 s.

## Searches

`bench/find` searches about 8,700 epochs of parcel-eta at a parallelism of 4, just over the 8,640 of 72 hours, for something in the oldest. Each cell
is the range of three runs, each in a new JVM, on eight cores of a busy AMD EPYC virtual machine. MinIO shared those cores, with its data
on tmpfs.

| Search | Directory: 970,000 scans, 154 MB of output | MinIO: 490,000 scans, 79 MB of output |
|---|---|---|
| A whole line | 1.3 to 2.1 s | 7.6 to 9.0 s |
| Text, found or not | 1.4 to 2.1 s | 6.5 to 8.5 s |
| A field | 1.6 to 2.7 s | 6.9 to 8.6 s |
| A key | 2.5 to 2.8 s | 6.8 to 7.2 s |
| Inputs | 1.9 to 2.2 s | 8.6 to 9.0 s |
| `trace --key` | 2.7 to 3.0 s | 6.7 to 7.2 s |

These epochs are small, so this is the cost of their number. Reading through adds time in proportion to the bytes, and 72 hours of a busy
pipeline take far more than 10 s without `--at`. With the machine's load three times its cores, MinIO took 10 to 23 s.

## Each operator

`bench/operators` runs 6M events through each operator, on one node that records everything, and checks a sample of the results. The
figures are the node's CPU time for each event in ns, which includes reading JSON, recording and snapshots. State is kept for a span of
10,000 or 2,000,000 events. An even key has about four events in a span; when skewed, one key has half of all events.

| | Even, small | Skewed, small | Even, large | Skewed, large |
|---|---|---|---|---|
| `process`, a count for each key | 300 | 140 | 170 | 160 |
| `operator` | 220 | 150 | 140 | 160 |
| `union`, then the count | 210 | 170 | 200 | 200 |
| `connect`, then the count | 210 | 190 | 200 | 220 |
| A table read for each event, and changed by 1 in 100 | 230 | 230 | 330 | 330 |
| `onEnd` | 210 | 200 | 240 | 260 |
| Tumbling window | 260 | 230 | 290 | 330 |
| The same with `allowLateness`, and none late | 240 | 250 | 310 | 300 |
| Sessions | 270 | 280 | 320 | 290 |
| Sessions of 3 ms, all open for the span | 940 | 1,390 | 1,110 | 1,860 |
| Interval join | 740 | 1,060 | 930 | 1,300 |
| The same, left outer | 870 | 1,520 | 1,220 | 2,140 |
| Window join | 660 | 980 | 740 | 1,220 |
| Adding to a list that expires | 780 | 910 | 830 | 1,400 |
| Setting and firing a timer in a set | 1,110 | 2,120 | 1,540 | 3,540 |
| `inTimeOrder` | 1,010 | 1,510 | 1,270 | 2,550 |

These are single runs on two cores of a busy, shared AMD EPYC; another run differed by up to a third. A key whose waiting records,
sessions or timers outgrow half a kilobyte keeps them in a tree, and each change then rewrites a leaf, which is what the skewed columns show.

## Clocks and lookups

On a shared AMD EPYC with other work running. A node's CPU time for each event, compiling included, from
`bench/operators --events 4000000 --spans 10000 --cases process,clock,random,random_uuid,exp,clock_timer,lookup,cached_lookup`:

| Each event of a keyed operator also | Even keys, ns | Half on one key, ns |
|---|---|---|
| Does nothing more | 408 | 228 |
| Reads the clock | 263 | 250 |
| Draws a number | 333 | 240 |
| Makes a UUID | 275 | 323 |
| Calls `Math.exp` | 293 | 268 |
| Moves a processing-time timer | 815 | 780 |
| Makes a lookup that the cache answers | 1,150 | 933 |
| Makes a lookup that its client answers at once | 4,878 | 6,033 |

These are single runs, and the first five rows differ by no more than their noise.

Records a second through one task, when each makes a lookup of 10 ms, from `bench/lookups`. At most 6,400 are possible with 64 calls at once.

| Keys | On one key | Question depends on state | Concurrency | Records a second |
|---|---|---|---|---|
| 100,000 | | No | 64 | 5,970 |
| 100,000 | | Yes | 64 | 6,070 |
| 200 | | Yes | 64 | 5,970 |
| 100,000 | | Yes | 1,024 | 68,400 |
| 100,000 | 50% | No | 64 | 6,150 |
| 100,000 | 10% | Yes | 64 | 870 |

In the last row, each of the busy key's questions needs the answer before it.

`examples/replay-elsewhere JDK` records every example, and audits it on that JDK with another zone, locale, charset and core count,
and a 1 GB heap.

## Data formats

CPU time for one of the reference pipeline's scans, in ns. Publishing is the leader's work for a folder; JSON Lines is only copied.

| Format | Bytes | Reading | Writing | Publishing |
|---|---|---|---|---|
| JSON Lines | 145 | 134 | 56 | 0 |
| CSV | 64 | 205 | 153 | 23 |
| Avro container | 40 | 203 | 56 | 233 |
| Text (the scan's JSON) | 167 | 130 | 47 | 53 |
| Bytes | 49 | 77 | 52 | 50 |

These are medians of three runs of `bench/formats SCANS.jsonl`, which uses one thread and no cluster, on a busy 32-core machine.
A row of CSV with quotes takes about 350 ns to read.

## Upgrades

If no type of state changes, the pipeline restarts as after any failure, whatever its size. An operator whose state changes type
rewrites all of it first, each task its own share, and one key's state must then fit in the heap.

| Keys | State | Same types | Changed type |
|---|---|---|---|
| 1M | 35 MB | 1.1 s | 1.1 s |
| 10M | 370 MB | 1.1 s | 3.2 s |
| 40M | 1.5 GB | 1.1 s | 10.5 s |

These are from the command's return to the next published output, with 1 s epochs, four tasks on one node and a directory store: one
run each, on a busy 32-core machine.
