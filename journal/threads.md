# Virtual threads, or a loop for each core

## The problem

A task waits for credit, for a cold state read, for the store, and for whatever the pipeline's code calls.
On a virtual thread, all of those are straight-line code. Jet runs its tasks on one loop for each core
instead, and we did not know what the convenience cost.

## What was built

Commit 8dad0a2 has the prototype, and e08f0c7 removes it. `-Dreprise.loops=own` pins the tasks with one index
to one platform thread. `shared` has a thread for each core take turns from one queue. Tasks run the same steps
in the same 2 ms turns. A send can't wait in the middle of an event, so it overdraws its credit, and the next step
waits instead. Cold reads, a slow store and blocking user code simply hold the loop up: none of them
occurs here, so this is the loops' best case.

## Measurements

parcel-eta, everything recorded, on three reserved cores, in one JVM with a store that drops logs and output. Each figure
covers about 14M of 30M scans, after 8M to warm up. Three rounds, alternating, at a load average of 90 to 120.

| Tasks an operator | Threads | CPU ns a scan | Million scans a second |
|---|---|---|---|
| 3 | virtual | 1,686, 1,710, 1,904 | 1.69, 1.69, 1.53 |
| 3 | own loop | 1,738, 1,759, 1,652 | 1.53, 1.56, 1.60 |
| 3 | shared queue | 1,693, 1,435, 1,719 | 1.70, 2.06, 1.67 |
| 64 | virtual | 2,326, 2,246, 2,361 | 1.26, 1.30, 1.24 |
| 64 | own loop | 2,185, 2,277, 2,026 | 1.34, 1.24, 1.44 |
| 64 | shared queue | 2,144, 2,111, 2,155 | 1.36, 1.36, 1.36 |

With a task for each core, the medians of virtual threads and the shared queue are within 1%. Pinned tasks
are 8% slower at the same CPU cost, since a core idles when its tasks have less than their share. With 256 tasks on three cores, the shared queue wins by 8%, in every round.
That agrees with the profile, where the virtual threads' scheduler and its timer take about 4%.

**Virtual threads stay.** The gain exists only at 85 tasks a core, where one would rather lower the
parallelism. To keep it, every cold read would have to suspend in the middle of a batch, and one blocking call
in anyone's pipeline would stop a core for all of them. Overdrawing also lets one event that emits a great deal
fill memory without bound.

## Batches and credit

Four tasks an operator. The four variants ran at the same time on 16 shared cores, three times.

| Largest batch | Credit for each task | CPU ns a scan |
|---|---|---|
| 8 KB | 256 KB | 1,657, 1,346, 1,420 |
| 32 KB (kept) | 1 MB | 1,574, 1,339, 1,668 |
| 32 KB | 4 MB | 1,662, 1,365, 1,683 |
| 128 KB | 4 MB | 1,678, 1,396, 1,520 |

64 tasks an operator, alternating on three reserved cores:

| Largest batch | Credit for each channel | Other changes | CPU ns a scan |
|---|---|---|---|
| 2 KB | 8 KB | Lingers 8 times as long while behind | 2,157, 2,145, 2,122 |
| 4-8 KB (kept) | 16 KB | | 1,962, 2,113, 2,302, 2,186 |
| 4-8 KB | 16 KB | Lingers 8 times as long while behind | 1,946, 2,172, 2,002, 2,050 |
| 16-32 KB | 64 KB | Lingers 32 times as long, 10 ms turns | 2,440, 2,023, 2,161 |

No variant wins by more than the runs differ, so nothing changed. The longer linger has the best median, by 6%,
but was 3% worse when the two ran at the same time.

## Why a wide shuffle costs more

With all 256 tasks on one node, a scan costs 36% more than with 12 (the medians above). We guessed at tiny
batches: `track` flushes 64 routes every 16 ms, a few records each. But lingering eight times as long while behind
gave no clear gain. Profiles taken side by side put the difference elsewhere:

| Where | Share of the difference |
|---|---|
| Young collections, presumably copying batches that wait in queues | 21-26% |
| The first load after a record is written, and the routes' writers | 33% |
| Looking keys up | 6-9% |
| The scheduler | about 10% |

The second row is cache misses: 128 tasks each write to 64 or 128 buffers, which are cold at every turn. It showed first in
`Keys.hash` and, after a change to other code, in `Slot.fold`. Loading each buffer two lines ahead moved the stall to that load
and saved nothing. Turns of 1 and 10 ms, `-Xmn512m` and `MaxTenuringThreshold=1` gave no clear gain either, in one or two runs each.

So the cost seems to come from tasks for each core more than from channels, but we did not measure a wide shuffle
spread over enough cores to show that. Reusing batches' arrays is the one fix in sight, and was not tried.
