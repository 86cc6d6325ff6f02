# State larger than memory

All figures are from a shared 32-core Xeon VM whose load average was 90 to 155 unless another is given, so only runs made
together compare, and CPU time is the steadier measure. The kernel's page cache was large enough to hold every file, for
every engine: these are costs in CPU, not in waiting for a disk.

## The shape

Runs are sorted by key hash, cut into 1.5 kB blocks and 64 kB partitions, each partition with its own index and filter.
A flush or compaction makes a *layer* of runs of at most 32 MB that together cover the task's range.

**A layer joins the stack only once it is durable.** The other choice was to spill to the local disk and upload later.
That needs pinned files, a rule for a full disk, and a barrier that waits for a backlog. Waiting for the store instead
leaves the disk a pure cache, which no test of damage can make matter, and turns an outage into plain back-pressure. The
cost is that the frozen pages stay in memory for one upload's latency.

**Timers in runs are not deleted.** Each run lists its cells' wake times in order, and a timer is checked against the key's
newest cell when it comes up. A restore would then walk every timer that ever fired, which grows with state. So a
snapshot records, for each run, a time before which no key wakes.

## The first cold path

parcel-eta, 24 million scans with 20,000 depots, `--memory 128m`, 4 cores:

| Commit | CPU s | Of which GC | In timers | Peak RSS | Load average |
|---|---|---|---|---|---|
| b708358: one key at a time, 10 filter bits for every layer | 390 | 86 | 117 | 9,672 MB, heap unbounded | 17 |
| 99f0bc7: a batch, a layer at a time | 234 | 10 | 72 | 814 MB, 400 MB heap | 155 |

We expected reads to dominate. They were a fifth. The rest:

- **Garbage collection.** We put it down to a thrashing index cache, though we did not count its misses: each made a 2 kB
  array that lived just long enough to be promoted. Filters now get 6 bits a key in the largest layer and 16 in small ones, since a false
  positive costs the same anywhere but bits cost in proportion to size. A full cache admits one index in 16.
- **Each filter probe was a chain of cache misses,** one layer after another. Now a batch goes through each layer in short
  branch-free loops, so the misses overlap.
- **Windows that close together are in hash order,** and so now share reads.

After that, counters showed 67 million keys looked up, 7.4 probes each, 47 million found, 44 million reads, and only
168,000 index reads. Reads are now the largest cost, at 0.8 µs each in the kernel. Mapping the files would avoid that, but
mapped pages count as resident memory, which is the limit that an operator watches, and a damaged file would fault instead
of failing a read. That was not built.

With the store alone (below, 10 MB), run together, the same two designs cost 5,698 and 4,651 ns a scan.

## Against RocksDB

`bench/stores/run reprise|rocksdb --scans 12000000 --scans-per-event-second 4000 --epoch-scans 800000 --memory-mib M`: one
task, traffic like `track`'s, about 85 MB of live state, all runs at once. Both fired the same timers. RocksDB 9.8.4 has no
log or compression, and has Bloom filters, hashed blocks and hashed memtables updated in place. It is let off three things
that ours pays for: its timers are on the heap and in no snapshot, its indexes and filters are outside its budget, and it
uploads nothing. Its pause is a whole flush, which Flink also waits for.

| Store | Memory | CPU ns a scan | Pause, median | Snapshot, mean | Retained for each epoch |
|---|---|---|---|---|---|
| Reprise | 1,024 MB | 960 | 0.6 ms | 328 MB | 64 MB |
| RocksDB, levelled | 1,024 MB | 7,311 | 2,678 ms | 139 MB | 49 MB |
| Reprise | 10 MB | 4,651 | 0.3 ms | 244 MB | 88 MB |
| RocksDB, levelled | 10 MB | 14,300 | 51 ms | 84 MB | 85 MB |
| RocksDB, universal | 10 MB | 12,242 | 53 ms | 122 MB | 54 MB |

So 7.6 times in memory, and only 2.6 times when nearly every key is cold: both then make about one read a key. RocksDB's
snapshots are half to a third the size of ours.

## What retained snapshots cost

A capture pins its snapshots, so storage grows by every run that a snapshot ever named: the last column above. That is
the epoch's changes and compaction's rewrites of them. It does not grow with state, except through those rewrites: with
10,000 readings a second, an epoch added 15 MB at 51 MB of state, 22 MB at 512 MB, and 22 and 58 MB in two runs at 5,135 MB (means of
eight epochs, so they depend on which merges fall within them). In parcel-eta it was 20 bytes a scan on the usual input, and
201 on the one below, with state ten times memory, beside 354 bytes of logs.

That is why compaction is lazy. Merging everything when the layers reach twice the oldest, instead of four times (in
`CompactionPolicy.isWasteful`), and a smaller block, were run together with the default:

| Variant | Memory | CPU ns a scan | Snapshot, mean | Retained for each epoch |
|---|---|---|---|---|
| Default | 10 MB | 4,009 | 245 MB | 89 MB |
| Full merge at 2x | 10 MB | 3,751 | 175 MB | 112 MB |
| 768-byte blocks | 10 MB | 4,179 | 241 MB | 79 MB |
| Default | 1,024 MB | 895 | 312 MB | 64 MB |
| Full merge at 2x | 1,024 MB | 986 | 242 MB | 69 MB |

The eager policy saves 70 MB once, and adds 5 to 23 MB every epoch for 72 hours. It also costs 10% when state fits in memory.
Smaller blocks gained nothing.

## Against Flink on RocksDB

12 million scans at 40,000 an event second with 10,000 depots. No timer is due in this input before it ends, so both engines
fire over 11 million at the end.

The first comparison was unfair to Flink, and is withdrawn. On an overloaded machine it gave us 63 s at `--memory 64m` against
248 s for Flink with 1 GB, and Flink did not finish with 512 or 256 MB. We quoted 3.9 times without knowing why it stalled.

RocksDB's own log (`state.backend.rocksdb.log.dir`) said why. At 256 MB it had 10,082 flushes in 30 s, with the reason
"Write Buffer Manager", and the last ones held 66 to 166 entries in a memtable of 8.4 MB. That is the bucket array of our own
tuning: `PointLookups` gave each hashed memtable 2^20 buckets, so the empty memtables alone filled the write budget. With 2^16
buckets and partitioned filters there were 379 such flushes, and seven times the output in the same 30 s. Flink with `--plain`,
which has no such array, had not finished at 256 MB either; that is still unexplained.

Again, in this order on the same four cores, with 256 buckets for each MB and Flink's timers on a 2.5 GB heap:

| Engine | Memory for state | Wall s | CPU s | Peak RSS, MiB | |
|---|---|---|---|---|---|
| Reprise | 64 MB | 42 | 146 | 494 | No gaps, audited |
| Flink | 256 MB | 116 | 460 | 3,482 | Output checked |
| Reprise | 256 MB | 36 | 138 | 669 | No gaps |
| Flink | 64 MB | stopped after 120 | | 3,059 | 471 MB of about 2,300 written |
| Reprise | 64 MB | 44 | 157 | 489 | The source's log lost in epochs 1 and 3 |
| Flink | 256 MB | 118 | 470 | 3,488 | |
| Reprise | 256 MB | 33 | 127 | 660 | No gaps |
| Flink | 1 GB | 104 | 404 | 4,427 | |
| Reprise | 3 GB | 12 | 46 | 1,669 | No gaps, and state fits |

So it is 3.2 to 3.6 times with 256 MB each, which passes the gate of 3 and misses the goal of 5, and there state is only four
to five times the limit. Given the whole of Flink's resident memory we don't spill at all, so that row says nothing about
spilling. Flink with its timers in RocksDB and a small heap, which would make the totals equal, was not tried.

With a quarter of 64 MB for the recorder, the source's log overflowed in three epochs of eight. A small node now gives it
up to half, which lost none, at 155 CPU-seconds against 161.

That is not always enough. The usual 30 million scans, whose timers fire all along, ran at `--memory 56m` in 79 s and 276
CPU-seconds, checked, with 88% of timers prompt, but lost the source's log in the first of eight epochs. `bench/state` at
5 GB had gaps in two epochs of 58 in one run, and one of 52 in another, with a 96 MB heap on an overloaded machine.

### Again, for 0.2.0

The runs above gave Reprise a disk cache of 512 MB, so most of its reads opened a file in the store, while RocksDB had all of its state at hand. That was a fifth of our CPU at 64 MB. With
`--disk 2g` and 128 MB, which is a tenth of the state, it is 3.3 to 3.8 times Flink at 256 MB ([the figures](earlier-figures.md#beside-flink-on-rocksdb)). Flink was faster too, at 142,000 to 150,000.
Three earlier rounds, at 1a53ce2, gave 3.1 to 3.4 times with no gaps.

Five times is out of this design's reach. In a profile at 128 MB, 29% of the CPU is reading blocks from the kernel's cache, and 17% probing filters. Larger batches of timers would share few reads:
a batch that fits in memory wants about one block in four. At 64 MB, filters and merge buffers leave each task its least allowance of 512 KiB, so it flushes 130 kB at a time into as many as 32 layers,
and 15% goes on indexes that don't fit.

## A heap that was too small

Repeating `bench/state` at 5 GB with that heap lost the node in two runs of three: once as the window closed, with no log
kept, and once in the fill, with `OutOfMemoryError`. The run that passed (417 MiB resident, no gap in 64 epochs) spent 44 s of
its first node's 110 in 1,625 full collections.

The dump held 29 MB of filters, as `IndexCache` allows, and 23 MB in 47 arrays of up to 512 KiB, with five merges under way.
That is the size of `RunReader`'s read-ahead, which a merge holds for each of its layers and no budget counts. A merge that waits
for its turn seems to keep them. This is not fixed: the benchmark's heap is now 160 MB, with which four runs of four passed with no
gap, and the fill took 44 to 51 s instead of 89 to 128. The fix would be to share one read-ahead allowance among all merges.

## A deadline that could slip

A deleted key leaves the snapshots at the next full merge, which is forced when the oldest layer is six hours old. A layer
was first dated when it was written. A merge that began before a deletion and ended after it then restarted the clock with
the key still inside. The test for this limit hung on it; layers are now dated from when their inputs were chosen.

## The heap that writing runs takes

With 5 GB of state, a node with a 96 MB heap ran out of it in two runs of three. Filters could take a third of the heap. Beside
them, each of four tasks could sort a generation in an eighth of it, and each compaction read 512 KiB of every layer. Only the
filters were counted in `--memory`.

Sorts now share one eighth of the heap and wait for it, a compaction divides a sixty-fourth of the memory among its layers, and
filters leave the first 56 MB of the heap alone. All three are counted. With `bench/state --sensors 3000000 --heap 96m`, the old
code collected without end with 75 MB live, and the run failed; the new code passed three times of three, with at most 55,
68 and 66 MB live. That is still tight: in the second run, closing the window took 12 s instead of 4.

Counting the buffers at their old size made a test of a 4 MB budget fail, at 6.6 MB. That memory had always been in use, which is
why a compaction's reads follow the budget and not only the heap.

## Timers that carry their values

With 12M scans and `--memory 128m`, counters showed where the reads went.

| Keys wanted by | Keys | Found | Filters asked | Reads |
|---|---|---|---|---|
| Records | 15.7M | 6.3M | 126M | 8.9M |
| Parcels' timers | 10.6M | 10.6M | 77M | 11.3M |
| Windows' timers | 4.7M | 4.7M | 31M | 0.2M |

Windows that close together are in order of hash, and share reads. Other timers fire in order of time, and took over half of all reads, at about 2 µs each.

| Option | Verdict |
|---|---|
| Map the files | Not built, as before: the process would look four times as large. |
| Fetch a horizon of timers by one pass over the runs | Not built. What fits in memory would take about 26 passes, which copy more bytes than the reads do. |
| **Copy a value of up to 200 bytes beside its timer** | Built (88bfc6b8). The newer layers' filters are still asked, and if none has the key, the copy is its cell. |

Only a task that is looking keys up in its runs writes copies, so state that fits in memory pays nothing. After 16 timers of one time there are none either.
The same commit finds a key's block from a guess, where a binary search had waited for four cache misses in turn.

In two profiles on a busy machine, scaled by the records' fetches, fetching for timers went from 3,100 ns a scan to about 1,700, and writing runs took about 250 more. That is 8% of the run. The store holds 296 bytes of
state a scan where it held 232, which is the price. A pipeline whose timers are nearly all moved before they fire pays that for nothing.
