# Latency at half of peak

## Measuring it

A feed that waits for the pipeline hides the pipeline's stalls, and `?rate=` makes up at most a second of
one. So `bench/latency` appends to followed files on a schedule, and counts from when each scan was due. The
pipeline writes the time of one estimate in 16 into a mapped file. A histogram in the node would have
died with a killed node, and could not tell a first try from the one that was committed.

## What stood in the way

900,000 scans a second on four cores that peaked at 1.74M, 5 s epochs, everything recorded, after 15 s of
warm-up. Each row is a single run. The cores were reserved, but the machine's load average was near 100,
so only large differences mean anything.

| | p50, ms | p99 | p99.9 | Barrier to output, worst of 4 |
|---|---|---|---|---|
| As first built | 30.8 | 566 | 624 | 1,030 |
| Sweeps, and compression that stops after 20 ms of backlog | 3.0 | 398 | 470 | 923 |
| And background work gives way | 3.2 | 239 | 319 | 849 |
| That, with turns of 0.5 ms and `MaxTenuringThreshold=1` (dropped) | 3.2 | 409 | 471 | 955 |
| Giving way, and flushes reuse their buffers (kept) | 3.2 | 29 | 48 | 624 |
| That, on G1 (dropped) | 3.1 | 170 | 213 | 708 |

**Compression.** zstd took 0.8 of a core, and stopped only once a source had been behind for half a
second. So a backlog from a barrier drained slowly, and the median second was a bad one. It now stops,
block by block, when any task has gone 20 ms without running out of work.

**The flush's CPU.** One thread a core writes the epoch's changes, and the kernel gave each as much as the
task beside it. With those threads and the recorder's at nice 10, set from outside, the seconds with a
barrier had a p99 of 40 to 114 ms where they had had 300 to 630. But at the end of that run latency rose
to 2.6 s and a commit took 3.3 s, for a reason we did not find. Nice is also inherited by any thread that
such a thread starts, a carrier included. So they call `Thread.yield` instead, and then run for half as
long as they waited.

**The flush's garbage was the larger cause,** and we first guessed CPU. A timeline of each thread's CPU showed the
collector taking more than the flush did. A flush allocated its sort arrays and timer buffer afresh,
tens of megabytes a task. They lived through several young collections, which copied them, so pauses went
from 3 ms to 20-70 ms, every 100 ms. Those buffers now pass from one flush to the next. The heap in use at the end of
the run fell from 1.3 GB to 0.43 GB.

G1 was better between barriers (p99 of 5 to 9 ms in its best seconds, against 10 to 16), and worse during
the one compaction.

**Polling.** After every read, a source started again from its furthest-behind file, so it looked at the
same empty files many times. It now reads each once a sweep, and the pause between sweeps follows the traffic.

## An idle pipeline

64 followed files, in cores used by the whole node from its 25th to its 50th second, when the JIT is still at
work. Before and after ran at the same time.

| Lines a second | Tasks an operator | Before | After |
|---|---|---|---|
| 100 | 4 | 0.124 | 0.074 |
| 100 | 64 | 0.172 | 0.120 |
| 1 | 4 | | 0.026 |
| 1 | 64 | | 0.050 |

At one line a second, the tasks' own threads take 0.01 and 0.02 of a core. The price is latency on a trickle: p99 at
100 lines a second went from 34 to 53 ms with 4 tasks, and is 100 ms with 64, where each file is quiet.

## What is left

The goal of 10 ms is missed. A young collection stops everything for about 3 ms ten or more times a
second, polling and lingering take 2 ms each, and a preempted carrier holds up the task that it carries.
A fresh node's first barrier still costs 300 to 700 ms, when its buffers are new and the code that it runs is cold.

The 29 ms above was a good run. Three more at efa97f8 gave 36, 87 and 87, and in the last two a single second
sets the figure: the one in which the first compaction starts while other tasks still flush. Compactions then want
buffers that the flushes hold, and the JIT compiles the merge, so pauses of 20 to 35 ms are back for half a
second. Starting compactions only once the node's flushes have ended is the next thing to try.

## Giving way only to bursts

Once tasks had a queue of their own, background work could see whether any was waiting for a core. It now stays away for four times as
long as it ran while they are. At 2.2M scans a second on a loaded machine, one run each, p99 went from 248 to 138 ms and the worst
commit from 1.2 to 1.7 s; the feeder itself was 83 and 163 ms late, so that is weak evidence. At saturation the queue never empties,
and commits went from 1.4 to 2.9 s for nobody's benefit, so the rule lapses after half a second without an idle core.
