# When to compress logs

## The problem

zstd halves the logs of parcel-eta, from 333 bytes a scan to 160, for about as much CPU as half of the pipeline. So logs went out raw whenever
the pipeline had a backlog. But a backlog says only that something is the limit. A fleet whose networks were full lost 21% to recording,
while its machines were 61% busy. One hot key, or one slow task, looks the same.

## What could decide

| Signal | Verdict |
|---|---|
| The pipeline has no backlog | Kept, since it is right at once and on any system. It is no longer the only one. |
| Uploads are queueing | With cores and store both full, it would take a third of the throughput to save a capture. The promise is the other way round. And a network that slows the shuffle need not queue any upload. |
| A carrier thread is idle | Nodes that share a machine each have idle carriers while no core is idle. |
| A compressor at the lowest priority | Threads inherit it (see `Background`), and a starved compressor holds its blocks. |
| The kernel's idle time for this process's cores | Chosen (af40871). The process's own CPU time bounds it too, for a container with a quota. |

Only the last was built. Every half second the recorder is allowed what was idle in the last, plus what it used itself, less 15% of the
cores. A plain threshold would oscillate, as compressing uses up the idleness that allowed it. The reserve is there because saturated
tasks leave 5 to 10% idle, in gaps too short to use.

Blocks are now compressed before they are sorted, so that the raw ones of a mixed object stay aligned for direct writes.

## What it gave

`bench/run --cores 6 --parallelism 1`, 30M scans, where one source task is the limit. In turn, on a busy machine:

| | Log bytes a scan | Seconds |
|---|---|---|
| Before (ecedc03) | 333, 333, 333 | 11.5, 10.5, 12.3 |
| After, with other changes | 244, 273, 265 | 11.7, 9.4, 10.1 |

It stops short of 160 because one thread compresses, and that run logs 900 MB/s. A node of the fleet logs about 110.
[The fleet's entry](fleet.md) has its ceiling.

## What it does not cure

Four saturated cores have nothing to spare, and write over 1 GB/s. On a disk that takes 420 MB/s they still have gaps. No coding of
logs would help, as their output alone is about that much.

## After rows and lines were packed

Packing took most of what zstd used to find. These are level 1 on each stored block, in bytes an event without filters and indexes,
and in the compressing thread's CPU on a busy machine:

| Traffic | Raw | Compressed | Saved | ns an event |
|---|---|---|---|---|
| parcel-eta, saturated, 4 tasks | 72 | 58 | 19% | 280 |
| The same, 64 tasks | 86 | 64 | 26% | 295 |
| At 400,000 a second | 76 | 60 | 22% | 270 |
| At 15,000 a second, in small batches | 135 | 76 | 44% | 485 |
| order-ledger at 150,000 a second | 340 | 267 | 21% | 1,800 |

So at speed it spends 20 ns for each byte saved, and sending that byte costs 0.03 to 1.3 ns. zstd's `--fast=1` saved 9% of parcel-eta's logs
for over half of the time. Neither is worth an idle core, so the rationing of idle time (af40871) was removed (b8509a7), and nothing is
compressed under a backlog.

Removing compression altogether was the simpler choice. But slow pipelines are most of a fleet, keep their captures for days, and nearly
halve; and lines that fit no skeleton are logged as they are. So an operator's logs are compressed while they shrink by a third, and
otherwise one byte in 65 is tried. The cost is that such unpacked text now goes out raw under a backlog, even beside idle cores.
