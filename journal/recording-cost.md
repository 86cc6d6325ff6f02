# What recording costs, and why it is still over 10%

## The problem

At saturation, recording cost 9 to 13% on a directory and 14 to 22% on MinIO. Leaving out the sources, which are half of the bytes, had
saved nothing on MinIO.

## Where it goes

`perf record -e cpu-clock` of the node's four cores, 30M scans, recorded less unrecorded, in ns a scan:

| | Zen 3, 64 tasks an operator, four pairs | Zen 5, 4 tasks, no barrier, one pair |
|---|---|---|
| The whole unrecorded scan | 2,070 to 2,830 | 940 |
| Checksums, and copies on the heap | 26 to 34 | 10 |
| Copies into the recorder's memory | 23 to 27 | 6 |
| Writing entries | About 15 | |
| Fingerprints and the trace | Inlined differently in each run | About 40 |
| Uploads to a directory | 8 | 7 |
| Uploads to MinIO | 31 to 36 | |
| Compilers | -10 to 82 | 13 |
| All that was measured | 60, 157, 258, 598 | 76 |

So what can be named is 5 to 8% of a scan, and whole runs lose anything from 2 to 30%. Three things lie between.

- **One more barrier.** A run of 20 to 35 s holds one to three, and the slower side often holds one more. It brings a flush, and the first brings
  much compiling. In one pair of 15 s runs it fell on the unrecorded side, and recording "gained" 11%.
  A pipeline that runs for hours has no such step.
- **The first touch of memory,** which took 2.7 ns a byte on one of these virtual machines. Recorded runs at 64 tasks peak 500 MB higher.
- **Every method gets slower together,** in some runs. The store is on the same machine, as a server or as a disk in memory, and copies
  1 GB/s through caches and hardware threads that the node may share. We suspect that, and did not isolate it. It is not only the first two:
  with no barrier at all, three pairs at 64 tasks lost 17, 16 and 14%, and three at 4 tasks -17, 20 and 23%, on a busy machine.

Sampling at 1,000 Hz locked on to the kernel's tick, it seems, and showed up to 130 ns of soft interrupts on either side. Use 997.

## What was changed

| Change | Evidence |
|---|---|
| Uploads leave BBR (5936d86) | [0.28 to 0.09 ns a byte](s3-uploads.md#two-thirds-of-an-upload-was-pacing) |
| Short entries gather into 16 KB before they are copied (8174a09) | At 64 tasks no batch was long enough for a non-temporal copy. The gain was not separated from the noise, and it costs a second copy within the cache. |
| Tasks' anchored segments are staggered, and rare entries have a path of their own (380e87e) | `-Xlog:deoptimization` showed the first anchors, millions of scans in, and the first barrier's entries throwing compiled handlers away. Not timed alone. |
| Logs may pass a quick checkpoint | [Reverted](upload-back-off.md#letting-logs-pass-a-quick-checkpoint) |

The table in [Performance](earlier-figures.md#the-cost-of-recording) did not improve. At d3e3b72 it had 13, 9, 22 and 14%, and at bc20694 16, 19, 26 and 22%. The two
don't compare well: the second ran both stores' series at once, to fit the time on the quiet machine, which was a mistake, and three of its
rows have the extra barrier. Keyed operators alone now cost about what their bytes suggest, 15% against 26%.

## Not built

| Idea | Why not |
|---|---|
| A source line as its differences from a template | It would save about 90 bytes, which are worth 15 ns on a directory and 23 on MinIO, for an estimated 25 to 30 ns of work. If the store's own copying is the unexplained part, it is worth more than that. |
| A line as its differences from its record | Edges carry only some of its fields, and replaying a source would then need its consumers' logs to be its input as well as its check. |
| Shedding every log under a backlog | It meets the figure by not recording, just when an incident is likeliest. |

Next, measure with the store on another machine and runs of minutes. Then the fingerprint, which is the largest single item on Zen 5.
