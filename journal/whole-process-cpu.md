# Where a whole node's CPU goes, and 23 settings that barely move it

## The problem

Six pipelines ran at [1.5 times Flink](six-pipelines.md), and the target is 3. Gains in the tasks' profiles had not shown in whole runs, so we counted every thread.
**This work did not close the gap.** It gains a few percent.

## By thread

These are CPU nanoseconds an event at `3da67a49`, on two cores, from one profiled run each. **The machine was loaded,** and it gave free memory back to its host, so touching a new page was very dear. The runs are short, which swells the compilers' share.

| | topn, 8M | order-ledger, 2.5M | join, 6M | parcel-eta, 6M |
|---|--:|--:|--:|--:|
| Tasks, in user mode | 6,874 | 5,972 | 4,202 | 2,510 |
| Tasks, in the kernel | 352 | 508 | 1,177 | 518 |
| Optimising compiler | 1,278 | 3,132 | 1,897 | 1,132 |
| Quick compiler | 545 | 1,308 | 783 | 462 |
| Collector | 235 | 144 | 1,243 | 293 |
| Flushes and the disk cache | About 25 | 584 | 1,500 | 787 |
| Uploads, control and the rest | 647 | 916 | 1,368 | 513 |
| All | 9,956 | 12,564 | 12,170 | 6,215 |
| Of which in the kernel | 725 | 1,208 | 4,162 | 1,640 |
| Of which firing timers, by the samples | 665 | 781 | 807 | 486 |

Compiling takes 10 to 16 CPU seconds a node. On order-ledger, tasks spend 5.5 s more in the interpreter and in profiled code. A quarter of the optimising compiler's time goes on methods that it compiles again.

## The roofline

Three times Flink on topn is 1,370 ns an event, and 1.5 times is 2,740. An earlier plain Java loop, with no shuffle, log, checkpoint or I/O, took 2,530 on a loaded machine. So topn is near its floor at the lower of the two targets.
Its state takes about 3,100 ns of the 9,956 above. About 500 of those are two lone cache misses, which no design removes, since a map's key is known only inside the pipeline's function. Searches take about 470, edits 450, writing back 330 and hashing 170.

## Settings

Earlier trials changed one flag at a time, and noise hid the answers. Here 14 nodes ran side by side on a quiet machine of 32 cores, each with a random level of every factor, and a least-squares fit gave each level's effect by itself.
There were 252 runs, with output unchecked: six rounds of order-ledger (3M events), topn (4M) and visits (5M). A run with the defaults took 29 to 48 CPU seconds in user mode.
The standard error of an effect on the whole is about 0.25 s, or 0.3 s where a factor has three levels. [The patch](paths/flag-sweep.patch) has the script. Figures are changes in CPU seconds.

| Setting | All | Tasks | Quick compiler | Optimising | Kept |
|---|--:|--:|--:|--:|---|
| The quick compiler inlines only 12 bytes | -0.5 | -0.4 | -0.4 | +0.3 | Yes |
| Loops are replaced on the stack 15 times later | -0.4 | 0 | 0 | -0.4 | Yes |
| A method with loops is optimised after 60 calls, not 600 | -0.3 | -0.3 | 0 | -0.1 | Yes |
| 160 MB of classes before a full collection, and no performance data | -0.2 | -0.1 | 0 | 0 | The first: that pause was 157 ms |
| No polls in a pipeline's code, as a bound | -1.1; on topn -2.8 | -0.6 | -0.1 | -0.4 | No: isolation needs them |
| `FreqInlineSize=120` | -0.8 | +0.3 | 0 | -1.1 | No: long runs may lose |
| Forced inlining for the optimising compiler alone | -0.6 | -0.4 | -0.3 | +0.1 | Not yet: a file of directives prints to standard output |
| Turns of 8 ms | -0.5 | -0.5 | 0 | 0 | No: latency was not measured |
| A young generation of 512 MB; of 32 MB | -0.4; +1.0 | -0.2; +0.2 | 0 | -0.1; +0.1 | No |
| `UseAVX=2` | -0.4 | -0.4 | 0 | 0 | No |
| Prefetching 512 bytes ahead of allocation | -0.3 | -0.3 | 0 | 0 | No |
| All of Reprise's and Kafka's classes in the cache | -0.3 | -0.2 | 0 | 0 | No |
| Fewer optimisations of loops | -0.2 | 0 | 0 | -0.3 | No |
| The optimising compiler's thresholds four times higher | -0.1 | +1.4 | -0.2 | -1.4 | No |
| A cache with parcel-eta's profiles, and no delay for lukewarm methods | 0 | -0.4 | +0.1 | +0.4 | No |
| Batches of 96 KB | 0 | +0.2 | 0 | -0.2 | No |
| Conditional card marks | +0.5 | +0.3 | 0 | +0.1 | No |
| The serial collector | +0.6 | +0.7 | 0 | 0 | No |
| `InlineSmallCode=2500` | +0.8 | -0.1 | 0 | +0.9 | No |
| The quick compiler's thresholds five times higher | +0.8 | +0.8 | -0.4 | +0.1 | No |
| No type speculation, which seems to disable the cache of classes | +1.6 | +0.6 | +0.1 | -0.2 | No |
| No profiles of inlined calls | +2.1 | +2.8 | -0.1 | -0.5 | No |

The four that were kept add up to 1.4 ± 0.5 s, or 4% of such a run. They were chosen from these same runs, so that is probably high. They were not timed again together, nor on 16 cores.

## Trees

A part is now written back to where it was read, with no second lookup. A tree's first entry, a value of the same length and the expiry of a lone entry have short cuts, and an iterator copies a value only if its collection changes first.
Both builds ran [the harness of one task](maps.md#method) in one JVM on the loaded machine, taking turns of 20 batches. Every digest of state was equal. The changes were not timed one by one.

| ns an event, third pass | topn | mid | huge | ttl | sorted | timers | list | small | join |
|---|---|---|---|---|---|---|---|---|---|
| Before | 3,733 | 1,721 | 2,603 | 2,279 | 3,574 | 5,835 | 2,084 | 841 | 1,482 |
| After | 3,573 | 1,661 | 2,520 | 2,211 | 3,456 | 5,669 | 2,071 | 860 | 1,482 |

The sweep's rounds alternated between those builds. The second also searches a pipeline's jar once, where every task used to, for 0.3 to 0.6 s in all. These are the fitted CPU seconds with default flags. The first round was cold, and the difference is within the noise.

| | Before | After |
|---|---|---|
| order-ledger | 37.6, 33.4, 28.6 | 34.0, 30.9, 31.2 |
| topn | 48.1, 43.6, 36.5 | 40.5, 37.7, 37.7 |
| visits | 43.4, 34.2, 36.1 | 37.7, 34.8, 35.5 |

## What failed

- **[The JDK's internal `Unsafe`](paths/internal-unsafe.patch),** and no `VarHandle` for reads, were to spare the compilers two levels of calls at each access. In 42 runs of each pipeline without it and 28 with it, compiling took 7.1 against 6.7 s on order-ledger, 7.4 against 7.9 on topn, and 6.9 against 7.2 on visits.
- **We guessed that cores fought over the card table,** and that the parallel collector's spinning made the serial one better on two cores. Both settings lost.
- **Two whole runs that share a loaded machine's cores can't be compared.** One build won by 13% and then lost by 6%.
- The first sweep printed its fit only in its last round, which timed out.

## Designs left to try

1. **Cheaper polls.** They cost topn 7%, as Protobuf's own loops have them. Leave them out of loops and methods that can be shown to end soon.
2. **A map as one hash table in its part,** edited in place with an undo log and a digest of the edits. We estimate 1.3 times on topn, and did not build it. A sparse change would checkpoint 16 KB in place of 512 bytes, and each iteration would sort first.
   Live objects between barriers had already lost most of their gain to the collector.
3. **Timers are 10 to 23% of the tasks' time,** and most of a join's or a deduplication's only remove a key. Expiry by whole pages, with no event, would need a new rule for logs.
4. **State beyond memory.** With `--memory 64M`, the join took 26,000 ns an event. Reading blocks took 2,100, finding each key's run, partition and filter in every layer 2,750, and uploading, merging and caching runs 5,700. One filter for a task's small layers would cut the second. It was not compared with RocksDB.
