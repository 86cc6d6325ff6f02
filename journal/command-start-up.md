# How commands start

The aim is an answer in under a second. A command does little work: most of its time goes to loading and compiling
picocli, Jackson, Netty and Avro.

All figures are from two cores of a machine that was busy with other work (load average 50 to 260 on 32 cores), so wall
times are pessimistic. The store held 150,000 scans of parcel-eta. Each is the median of three.

| Command | No cache: wall / user CPU, s | As shipped |
|---|---|---|
| `--help` | 0.37 / 0.31 | 0.35 / 0.35 |
| `status` | 0.89 / 0.74 | 0.64 / 0.52 |
| `captures` | 0.62 / 0.58 | 0.43 / 0.49 |
| `find` | 1.18 / 1.44 | 0.94 / 1.03 |
| `fetch --output` | 1.62 / 1.81 | 1.14 / 1.20 |
| `replay` | 1.52 / 1.69 | 0.89 / 1.08 |

`fetch` misses the second under that load.

## What was tried

- **The JDK's AOT cache, trained on one `replay`.** It helped `replay` (1.7 to 1.1 s of CPU) but hardly `status` (1.11 to
  0.96), which loads Netty. So the build runs `StartupTraining`: a node, a one-line pipeline, and each everyday command. If that
  fails, commands run without the cache.
- **The cache does nothing for picocli.** Its classes still load from the jar (170 of them in a `replay`). Only the named
  command is registered now, which spares reflection over the other sixteen.
- **A wrong guess: the cache's method profiles would be a free gain.** They set the optimising compiler to work at once, in
  a process that is about to end. For one `replay` on 16 cores, user CPU was 1.8 s with them, 1.4 s with
  `-XX:-AOTReplayTraining`, and 0.9 s with `-XX:TieredStopAtLevel=1`. Commands that may read gigabytes get the second, and
  the others the third.
- **`-XX:MaxRAMPercentage=50` made the JVM refuse the cache** on a 125 GB machine, and went. Replay streams, so it needs no
  large heap.

## The script

`./reprise` checksums the names, sizes and times of the sources to see whether to build, which takes about 10 ms. Programs
run from one shaded jar that a build replaces by renaming, because Maven rewrites the jars in `target` in place, under any
node that has them open.
