# What a node keeps, and what it lets go

## Class loaders

Each attempt gets a fresh class loader. Sharing one between a pipeline's attempts would keep its compiled code through a
recovery, but would also carry a failed attempt's statics, and a failed class initialiser, into the next. The jar itself is
cached.

The first test that held weak references to the loaders never saw them collected. The guess was soft references in method
handle caches. A heap dump showed one path only: `Thread.contextClassLoader`. Node-wide pools start their threads lazily, from
whichever task needs one first, and a thread inherits its creator's context class loader. Such threads now come from
`Threads.shared`, which inherits nothing.

After that, parcel-eta was submitted and cancelled 500 times on three real processes, four at a time, a third of them without
waiting for an epoch. One node, after two full collections:

| Submissions | Threads | Open files | Pipeline loaders | Classes | Live heap | Off-heap buffers | Resident |
|---|---|---|---|---|---|---|---|
| 0 | 33 | 16 | 0 | 4,618 | 7.5 MB | 1 MB | 169 MB |
| 50 | 113 | 17 | 0 | 6,128 | 10.7 MB | 45 MB | 420 MB |
| 200 | 117 | 17 | 0 | 6,220 | 12.2 MB | 47 MB | 499 MB |
| 500 | 122 | 17 | 0 | 6,251 | 14.7 MB | 49 MB | 598 MB |

Threads were counted within seconds of the load, before cached pools let idle ones go. The heap grows by 8 KB a submission,
mostly plans and positions: the history that a leader keeps of an ended pipeline. Resident memory was still rising, by 0.3 MB
a submission, and that was not explained. The state cache held 1,541 small files of cancelled pipelines, which leave only
when space is needed.

## The young generation

With the JVM's default sizing, one node on 30M scans peaked at 11.3 GB, and 20 of its 97 CPU-seconds went to the kernel
zeroing pages, charged to every allocation site. State is off the heap, so the young generation grew without any need. With
`-Xmn96m` (and capture off) the peak was 1.5 GB, and collections took 1.5 s.

## Threads

The control plane and its store calls run on platform threads, although tasks are virtual. Virtual threads are not preempted,
so a few tasks in a loop would otherwise silence a node's heartbeats and its commits for other pipelines. An exception on the
control thread stops the node: its state may be half changed, and the cluster already knows how to lose a node.

## Start-up

`cluster up` of three nodes took 2.0 s and `reprise nodes` 0.70 s, nearly all of it loading picocli, Jackson and Netty.
Turning off Netty's machine-id look-up and flight-recorder events, with C1 alone, gave 0.67 s; the JDK's ahead-of-time cache,
which takes 2.7 s to train, gave 0.32 s.
