# The first JVM flags for nodes

The first run of 30M scans on four cores had a peak resident size of 11.4 GB, although state is off the heap. The parallel
collector had kept growing the young generation, and the kernel was zeroing the new pages.

`REPRISE_JAVA_OPTS=... bench/run --scans 12000000 --no-check`, one node on four cores, two alternating rounds, at 6b40497.
The machine was shared, and the second round was the noisier.

| Flags | Thousand events a CPU-second | Peak RSS, MiB |
|---|---|---|
| Parallel, sized by the JVM | 342, 198 | 2,628, 7,272 |
| G1 | 307, 306 | 1,392, 2,084 |
| Serial, `-Xmn64m` | 338, 268 | 726, 1,002 |
| Parallel, `-Xmn32m` | 326, 282 | 1,190, 1,769 |
| Parallel, `-Xms1g -Xmn256m` | 336, 314 | 1,026, 947 |
| Parallel, `-Xms2g -Xmn1g` | 320, 312 | 1,700, 1,719 |

Any fixed size from 64 MB up is as fast as any other within the noise, and avoids the bad case. Nodes got the parallel
collector with `-Xmn128m`, which still leaves an old generation on a small machine. The guess that a young generation small
enough for the processor's cache would win was wrong: 32 MB was no faster, and took more memory.

Warm-up, the same way at 74adb86:

| Flags | Thousand events a CPU-second |
|---|---|
| Defaults | 424, 426 |
| An AOT cache with profiles, trained on 2M other scans | 484, 426 |
| `-XX:-TieredCompilation` | 454, 435 |

Neither gain stood clear of the noise in two rounds, so neither was adopted then. The cache had also been trained on the very
pipeline that it then ran, which a user's would not be. Huge pages and compact headers are on as they are for the peers, and
were not measured on their own.

## A cache of classes without profiles

[A cache with profiles](whole-run-costs.md#a-cache-of-profiles-made-nodes-slower) had made nodes slower, and the classes went out with it. They can be had alone
(`-XX:-AOTRecordTraining`). Nexmark's query 3 on 24M events and four cores, in turn, with a cache that was made by running query 11:

| | CPU seconds | Elapsed seconds |
|---|---|---|
| No cache | 9.38, 9.01, 9.50 | 2.78, 2.63, 2.70 |
| Classes only | 8.35, 7.80, 7.86 | 2.44, 2.27, 2.29 |

e47d43a adopts it, and makes the cache from the rehearsal that commands already have. It saves that once in a node's life, so it matters to short runs.
The JVM can't use it with ZGC or a heap over 32 GB, and then starts as before.

## A loop that stayed in the interpreter

Some runs of query 8, 3 of about 20, spent 1.5 s interpreting the source's loop over lines. The first guess was that a rare event in a partition had thrown
its compiled code away, so the loop got a method of its own (ab50d8f). That did not cure it. The compiler's log showed the method queued for C2 at 1.8 s
and compiled at 3.8 s. It had been profiled in the interpreter and never compiled by C1, and the queue seems to serve every method that has been before one that has not.
`-XX:Tier0ProfilingStartPercentage=100000` stops profiling in the interpreter. None of 16 runs with it had the stall, and otherwise it made no difference
beyond the noise.
