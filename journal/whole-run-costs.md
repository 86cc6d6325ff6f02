# What a whole run spends outside its tasks

## The problem

A recorded scan cost about 2,400 ns of CPU in whole runs and 1,000 in a harness of the tasks alone, and runs on the quiet machine had
gaps that nobody could explain.

## The gaps were the disk's allowance

`/sys/block/vda/stat`, read each second while four `dd` wrote with `oflag=direct,dsync`, gave in MiB/s:
1577, 1888, 1598, 1829, 1904, 1820, 411, 423, 417, 409, 423, 410. That virtual disk has a token bucket: about 8 GB at full speed, then
420 MiB/s. The earlier `dd` of 2 GB had never emptied it. A recorded run showed the same step, and the recorder's memory filled
a second later. No design fits there: at 4M scans a second the output alone is 520 MB/s.

tmpfs is no stand-in for a disk. The writer's core pays to allocate and fill every page, and in a virtual machine the first touch of
a page is dearer still: 195 CPU seconds against 122 unrecorded. `bench/ram-disk` puts ext4 on a loop device over memory that has been
touched, so that direct writes cost the writer what they do on a disk.

## The profile

`perf record -e cpu-clock -g` of 30M scans on four cores, recorded, at c729cf9, in ns a scan:

| Where | ns | What it was |
|---|---|---|
| Tasks | 1,158 | 926 unrecorded |
| Compilers | 203 | 1,421 optimised methods; the first timer and the first barrier each throw many away |
| Tasks, in the kernel | 89 | Reading input 20; the rest mostly zeroing new pages |
| Uploads | 82 | Over half of the kernel's part was finding a free inode. The writes themselves were a fifth |
| State flushes | 73 | |
| Collector | 25 | Copying and promoting batches that waited in queues |

The same build varied from 874 to 1,222 ns in its tasks from run to run, by its neighbours and by what the compiler happened to do.
So each option below was put behind a switch, and one run of 100M scans changed the switch every 100 ms, in shuffled order, counting
events. Rounds that met a barrier were dropped. That resolves 1%. The switches were a few lines each and were not committed.

| Option | Throughput | Kept |
|---|---|---|
| A core prefers the tasks that it ran last, against one queue for all | +7.5% ±1.3, +7.8% ±1.8 | yes |
| The same with a fixed home for each task | 0.7% ±1.6 less than that | no |
| Batches' arrays used again | +2.5% ±1.1 | yes |
| Logs and output copied with non-temporal stores | +2.7% ±1.1, +0.9% ±1.8 | yes |
| No copy into the log and no checksum at all, as a bound | +4.0% ±1.3 before that, -0.4% ±1.1 after | |
| Turns of 0.3, 0.7, 6 and 10 ms instead of 2 | -8%, -4%, 0%, -1% | no |
| Batches of 17 or 64 KB instead of 32 | -1.5%, -1.6% | no |
| Reads of 32 or 200 KB instead of 64 | -3%, -0.5% | no |
| Touching a batch's lines before handling it | -2% | no |

[The threads entry](threads.md) had found nothing in pinning tasks. That was a processor with one cache for all cores, and it pinned
strictly, so cores idled. Here an idle core takes any task, and keeps it.

The bound is why the source does not read straight into the recorder's memory, nor tasks encode into it: once the copy passes the
caches by, removing it altogether gains nothing. Java has no non-temporal store, so the copy is glibc's `memcpy`, with its threshold
lowered by the launcher. Packing source lines was not built either. It would save about 90 of 480 bytes a scan, for an estimated
20 ns, which is what those bytes cost on S3 and five times what they cost on a disk.

Objects grew instead, since each costs the same calls: up to 64 MB for a fast stream of logs, and parts of output that shrink only as
their shared memory fills. Uploads fell from 54 to 25 ns a scan. At half of peak, compressed blocks were not aligned, so they went through
the page cache at 100 ns a scan; they now pass through a small aligned buffer.

## A cache of profiles made nodes slower

JDK 25 can start a JVM from the method profiles of an earlier run. Trained on parcel-eta itself, that saved 3 of 39 CPU seconds. A user's
node would be trained on something else, so f4ea659 trains on a click-stream pipeline with the same kinds of operator, and the next commit
removes it. Compiling fell by 1.4 CPU seconds a node. But in 60M scans on four cores each, side by side:

| CPU seconds | With the cache | Without |
|---|---|---|
| One node | 128, 137, 127 | 112, 112, 118 |
| Three nodes | 177, 185 | 155, 150 |

Presumably code that is compiled early, for another pipeline's types and branches, is then never compiled again. We did not look at it.

Flags, in CPU seconds for 30M scans on two cores, each beside the defaults:

| Flags | With | Defaults |
|---|---|---|
| No uncommon traps | 37.5 | 35.1 |
| Thresholds ten times higher | 40.6 | 35.1 |
| No tiers | 33.4 | 32.9 |
| No loop unrolling or predication | 35.0 | 35.2 |
| `-Xmn512m` | 40.6; 32.1 with 1 GB | 37.1; 35.2 |

A larger young generation won by 6 to 10% in four runs on a busy machine, and lost in all four on the quiet one. It stayed at 128 MB.

## What is left

- Whole runs of one build on the quiet machine took from 1,224 to 1,987 ns in their tasks, with every method inflated alike, so the host's
  other tenants set the figure. `-XX:+UseCondCardMark` changed nothing there. One method did grow from one core to four, 33 to 93 ns:
  `KeyedTask.process`, which is the first to read a batch that another core wrote.
- The first series of the final runs wrote to a shared disk at a load average of 80 to 180. Both recorded runs had gaps (3,299 and 2,648
  thousand scans a second on one node and three, against Flink's 1,324), so the series was started again on a disk in memory.
- Bytes are now the limit before CPU: eight cores write 3 GB/s. Fewer of them needs a smaller record on edges (each has an 8-byte time)
  or packed source lines.
- On 16 cores a run of 30M scans costs twice the CPU a scan that it does on 4. We suspect warm-up, when every core updates the same
  profile counters, but did not profile it.

## The headline was taken twice

The first table gave 3.0x Flink on four cores, and 4.8x on two. It came from a busy machine, with Reprise on a disk in memory and Flink on
the shared disk, and Jet had not run in turn. On a quiet machine with one device for all, four cores gave 2.7x. On two cores Jet turned out to be
the faster peer, which left 3.1x. The headline is the 2.7.
