# Windows and sessions, changed where they lie

## The problem

A record for a window copied its key's whole value out of the table, rewrote it with one total changed, hashed it and copied it back. A value of over
127 bytes was looked up twice as well. Even a single key that never left the processor's cache cost 80 ns a record, so the cost was instructions and not
memory. Nexmark's query 7 was the worst: its keys hold about seven panes of a record of four numbers, and nearly every bid leaves the total as it was.

## How it was measured

Real runs were recorded: 16M Nexmark events and 10M scans, four tasks. One thread then fed each operator's tasks their own logs, with packed rows and
tracing, as a node does. Figures are the thread's CPU time in ns for each input event, the least of four to six rounds, old and new back to back on one
core. **The machine was heavily loaded, and the same build varied by up to a half between series.** Trust only the ratios within a row. The digest of every
event's state was the same before and after, for every query.

## A table for each pane, or panes in the key's entry?

A prototype with one hash table for each pane and one timer for each window took 41 ns a scan, against our 226. It had no snapshots, no cold state and no
late data. Three ways to have that with them were worked through, and none was built.

| Design | Why not |
|---|---|
| A pane is a stored part of its key | It keeps lazy snapshots, fetching one key and rescaling. But a key's first record in a pane touches two entries, and firing takes a lookup, or a cold read, for each pane. Timers were already a third of `lanes` and nearly half of query 5. A key with parts has no anchors either. |
| Tables of partial totals, merged into state at barriers | A sum of doubles would depend on where the barriers fell, so one key would not replay alone. |
| Tables of whole totals, as a cache | A hit is one more probe that misses the processor's cache, which is what an entry costs. A miss pays for both. |

Fixed-width panes, as padded varints, would find a pane with no search. They double a window's stored bytes, and waiting for memory is already the largest
part of `lanes`. So the layout stayed, and the work around it went. That also means that nothing stored has to be converted.

## What was built

`InPlaceLoop` opens the value in the table. The logic finds the pane by counting varints' last bytes, and one or two totals of longs change with one load and
one store. A record of numbers is decoded alone, and not encoded again if the merge returned it. A total that changes width goes on through the general
code with its new value, because the pipeline's functions must not be called twice: which way a record goes depends on memory, and a replay may differ.

| Records | Before | After |
|---|---|---|
| parcel-eta, `lanes` | 185 | 99 |
| Query 7, `shard` | 203 | 98 |
| Query 5, `count` | 110 | 79 |
| Query 5, `hottest` | 26 | 20 |
| Query 11, sessions | 105 | 81 |

The first row flatters: its timers, which had not changed, went from 86 to 60 in the same series. Corrected by that, the gain is a quarter.

Timers came next. A due key is opened where the queue found it, up to 512 timers of one time are sorted by counting in place of another radix pass, and
panes of longs are merged without boxing. These were measured together.

| Timers | Before | After | Its records, unchanged |
|---|---|---|---|
| parcel-eta, `lanes` | 63 | 52 | 109, then 95 |
| Query 5, `count` | 84 | 66 | 82, then 77 |

Against the drift in the last column, that is a gain of 7% and 16%.

## Joins: nothing gained

Query 8's join takes about 1,000 ns for each of its records, which are 8% of the events. Its profile is flat: searching a leaf is 11%, and nothing else much over 7%.

| Tried | Records | Timers |
|---|---|---|
| As it was | 82 | 15 |
| Leaves of 512 bytes in place of 1,536 | 84 | 17 |
| That, and records filed under their pane's start, so that each is appended | 99 | 20 |

Neither was kept. Smaller leaves are cheaper to search and hash, but there are more of them to allocate and tidy away, and the root grows.

Keeping the tree's edits from being inlined into each caller left its speed within the noise, and the first round, which includes warming up, went from 190 to 137 in one pair of runs.

## Half of a short run is compiling

On 16M events and four busy cores, whole runs of queries 5, 7, 8 and 11 took 29, 25, 22 and 25 CPU-seconds, against 25, 25, 25 and 23 for release 0.2.0, with the same
output: one pair each, and no gain. The compilers took about 12 of those seconds, where they took 9 before packed rows, skeletons and this loop. No one method stands out.
Keeping the JDK's file reads and the log's appends from being inlined gave 23.4, 23.4 and 24.9 s for query 8, against 23.9, 24.6 and 19.3, and was not kept. The operators'
gains can show only in runs that are long enough to pay for compiling.
