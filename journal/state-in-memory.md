# State in memory: a log of entries under a hash index

## The problem

A task's table has four jobs that pull against each other. An update must cost about as little as the hand-written
floor (82 ns for `track`, with the slots touched a batch ahead). A barrier must not pause the task for as long as it
takes to copy the epoch's changes: at the floor's 39 to 55 ns an entry, 3 million changed keys are 120 to 165 ms, more
than the whole latency gate. Memory must be given back in order of disuse. And it must not fragment, since 400 pipelines
share one budget.

## The decision

Entries are appended to 64 kB pages, and an index of 8-byte slots points at them. A barrier *freezes* the pages written
since the last one and hands the list to another thread. The first change to a frozen entry copies it to the tail; later
changes in the epoch are made in place. One mechanism then does all four jobs:

- The dirty set is a list of pages, so there is no dirty bit, no dirty list and nothing to copy at the barrier.
- The oldest pages hold the keys that changed least recently, so eviction is "drop the oldest clean page".
- Index, entries, timers and upload buffers all use one size of page, so the node's pool cannot fragment.

The price is a second dependent cache miss for each lookup (slot, then entry), which the batch's two touch loops
overlap, and one copy for each key in each epoch.

Entries inline in the slots were considered and not built: the barrier would have to copy them, and values of varying
size need a second allocator anyway.

## Measured

`bench/stores/run reprise`, one task, 15-byte keys and 30-byte values, on a shared 32-core Xeon VM.

| Changed in an epoch | Pause, median | Pause, longest | Load average |
|---|---|---|---|
| 10 million scans, runs of 225 MB | 1.8 ms | 8.7 ms | 56 |
| 2 million scans | 0.7 ms | 18 ms | 45 to 95 |

The longest pauses go with the load, not with the size. On a node, with 5 GB of state, the median was 52 µs and the
longest 316 µs.

In parcel-eta on a warm JVM (4 cores, load average 69, 1,513 ns a scan in all), state took 29% of the samples. Of its
12,476 samples: timers 2,766, touching ahead 2,650, finding keys 2,601, writing 1,329, reading 939, moving wake times
652, and writing runs 1,360. The touch loops are waiting for memory. That is about 415 ns a scan on a loaded machine,
against the floor's 168 on a quiet one, which writes no runs.

## Timers

One queue entry a key, queued again when it comes up early, was already known to win (12 ns against 120 for a heap). What
was open was exact order by time, hash and key when 250,000 windows close at one instant. The queue is a radix heap on
time and hash as one 128-bit number, so a storm is spread by its hash bits like any other bucket, and only about 200
timers are ever sorted at once.

The first design kept each key's queued time in its entry, to avoid duplicates. It was dropped before it was built: it
costs 8 bytes in every entry, and removing and re-creating a key makes duplicates all the same. Duplicates are harmless,
since every timer is checked against its cell, and the queue is rebuilt when it holds three times the entries.

## Does the model test bite?

`StateModelTest` passed on its first run, which proved little. Five faults were then put in, one at a time, with its 12
default seeds:

| Fault | Seeds that failed |
|---|---|
| A changed entry keeps relying on its old run's timer | 7 |
| A partial compaction drops removals | 8 |
| Empty entries are dropped during warm-up | 1 |
| Keys with equal hashes are not noticed | 8 |
| A snapshot ignores the runs' timers when it records the earliest wake | 7 |

Its colliding keys are real: the key hash multiplies by zero when eight bytes of a 16-byte key equal one of its
constants. A pipeline fed many such keys would slow down, but not go wrong.
