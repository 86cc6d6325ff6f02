# Maps: packed leaves edited in place, and no cell for each entry

## The problem

A map was a B+ tree whose every change copied a leaf of up to 1.5 kB ([collections.md](collections.md)). In the top-N pipeline, trees and their store took 5,800 of 13,500 ns an event.
SQL also needed a map in the natural order of its keys. The plan was to give each entry a cell of its own.

## Method

A scratch program drove one `KeyedTask` with 1 to 5 million events, with tracing on and two snapshots. Figures are CPU nanoseconds an event of the task's thread in the last warm pass, including the
pipeline's own code. Builds that are compared ran at the same time on the same three cores. **The machine was overloaded,** with a load average of 24 to 100 on 32 cores. A lone cache miss took about 300 ns,
and one build's passes differed by 10% or more. So only figures within one row compare. Every build gave the same sum of its results.

| Case | What an event does |
|---|---|
| topn | Adds to two of a key's 250 or so entries, whose keys are strings of 20 bytes, and sets a timer again. There are 2,000 keys, and each is read and emptied once a minute. |
| small, mid, hot, huge | Adds to one entry with a `Long` key. There are 200,000 maps of 8 entries, 2,000 of some hundreds, 100 skewed ones of up to 10,000, or one of about a million. |
| ttl, list | As mid, with expiry; or appends to one of 20,000 skewed lists, with expiry. |
| sorted | Puts by time, polls the first of 200 entries, and reads the last. |
| timers | Sets a new timer of one of 20,000 skewed keys, which fires 30 s later. |
| join | Enters an interval join on unique ids. |

## A cell for each entry lost

[The prototype](paths/cell-for-each-entry.patch) names each entry's cell by the hash of its key. A hash table can't list one key's cells, so it also keeps a list of the keys. It has no expiry and ignores equal hashes, which would both cost more.
It ran beside the first step below. Each cell has the task's time, the time of all threads, and the memory.

| Case | Leaves edited in place | A cell for each entry |
|---|---|---|
| topn | 4,150, 4,820, 59 MB | 5,360, 6,770, 143 MB |
| small | 680, 890, 32 MB | 1,100, 1,520, 97 MB |
| mid | 1,510, 1,780, 17 MB | 1,970, 2,440, 83 MB |
| huge | 2,740, 3,070, 27 MB | 2,470, 4,670, 194 MB |
| huge, in 8 MB of memory, with warm-up | 10,200, 23,900 | 12,800, 18,300 |

A cell has 24 bytes of header and repeats its owner's key, so far less fits in any cache. Snapshots were 2.3 to 2.8 times as large. Four in ten of topn's puts add an entry, and each of those changes the list too.
Cells won only where random writes to one huge map spill, since there a whole leaf is written for each change. Packed leaves then took that case from 17,300 to 9,200 ns in all, on 2 million events.

## What was built

| Step | topn | mid | timers | Also |
|---|---|---|---|---|
| 1. An event copies a node into a buffer that is used again, edits it there, and writes back the changed range. A put after a get does not search. | 7,600 to 4,500 | | | Garbage fell from 9,100 to 700 bytes. No stored byte or hash changed. |
| 2. Packed nodes of about 512 bytes, and no change for a timer that is set as it was | 3,430 to 3,020 | 1,540 to 1,420 | No gain | topn's memory fell from 50 to 17 MB, and its snapshot from 22 to 8 MB. |
| 3. `PartPlaces`, which finds a part and touches all its lines without the index | 3,020 to 2,680 | 1,420 to 1,120 | 6,160 to 5,480 | |
| 3a. Near places. A key's ids rise as its leaves come and go, so after some minutes its places were no longer the ones that its batch touched. Short runs had hidden that. | 2,600 to 2,400, on 5 million events | | | |
| 4. A key's value is written only if it changed, a new key is added in one step, and longer values are touched ahead | No clear gain | | | Nor on join or on deduplication. |

Editing the table's memory directly would spare the copy, which is under 1% of topn. But a failed event must leave no trace, and a part may be evicted in the middle of an event, so it would need an undo log.

A packed entry leaves out the bytes that its key shares with the one before, and its time counts from the node's. A search passes most entries on one load of four bytes.
Logs hold hashes of nodes, so a tree keeps the format that it began with, and a replay or a trial of an old capture begins plain ones. `StoredTreesTest` pins their writes.

A scan or an expiry that meets a cold leaf now fetches its siblings with it. In `PartTreeTest` that is one wait for 20 parts or more. It was not timed on a remote store.

| All steps together | topn | small | mid | hot | huge | ttl | list | sorted | timers | join |
|---|---|---|---|---|---|---|---|---|---|---|
| Before | 4,660 | 630 | 1,760 | 1,980 | 3,070 | 2,710 | 1,840 | 3,800 | 5,000 | 860 |
| After | 2,080 | 470 | 1,090 | 1,000 | 1,650 | 1,230 | 1,350 | 1,810 | 4,160 | 910 |

## What failed

| Attempt | Result |
|---|---|
| Plain leaves of 512 bytes | topn went from 4,150 to 4,630, as its trees gained a level. Packing is what makes small leaves pay. |
| [Touching a part's last address](paths/hints-of-parts.patch), and then using the index | No clear gain. The index's miss did not overlap the others, which is why `PartPlaces` checks its own guess and skips the index. |
| Touching all of a small key's leaves at once | topn went from 2,400 to 2,550. |
| Keeping 18 more methods from being inlined | Compiling took 3 to 18% less, and topn went from 1,990 to 2,280. |
| CRC32 and CRC32C in place of wyhash for changed parts, in the same patch | No clear gain. |

Step 1 also met [a bug in the JVM](bugs/compiler-folds-two-rare-branches.md). Its workaround cost nothing that could be seen: topn took 3,630 ns without it and 3,760 with it, sessions 370 and 370, and join 1,050 and 1,040.

## Sorted maps

A sorted map is the same tree, with keys whose bytes sort as their values do. `SortKeys` makes those from the Avro encoding and the schema, so the tools print keys with none of the pipeline's classes.
Decimals were the hard case. 1.0 and 1.00 must be one key, as in a `TreeMap`, and must still come back with a scale. So scales follow all that is compared, and a lookup goes by the part before them.

## The roofline, and what is left

One round of `bench/suite/run --only topn --scale 0.3`, with a profiler on our side, gave 5,940 ns an event against Flink's 4,730, in 0.6 GB against 16.7 GB. That is 0.8 times Flink, and the target is 3.
State was about two fifths of the warm profile, so with no cost for state at all it would be about 1.4 times.

An event needs two lone misses for its leaves, and about five that overlap for its root. That is about 0.7 µs on this machine, and we spend about 2 µs.

| Part of topn's profile | Share |
|---|---|
| Waiting for leaves | 10% |
| Searching, in two nodes for each of two keys | 6% |
| Editing and splitting | 6% |
| Writing back, and hashing | 7% |
| Opening, loading and saving the key's value | 6% |
| Reading and emptying maps at their timers | 4% |

These were not built:

- **Knowing a leaf ahead.** A map's key is known only inside the pipeline's function, so its miss can't overlap another event's. An operator of SQL does know, and could name the entries of its whole batch first. That would also overlap cold reads.
- **A busy key's timers** cost four searches each, in two orders. A set whose ids are its times needs only one order.
- **Joins and deduplication** spend their time on making a key, queueing its timer and removing it, with no step over a tenth. Dropping whole pages of expired keys would need expiry that is no event.
- **Leaves that have become nearly empty** are not merged, and a plain tree is packed only once it has been empty.

## The roofline again

One task ran topn's function on 1,000 keys, with tracing on. The three ran at the same time on a busy machine, and these are the medians of their warm passes.

| The map is | ns an event |
|---|---|
| Left out, though its keys are still made | 440 |
| A `HashMap` on the heap, with no encoding, hashing or snapshot | 1,380 |
| A tree | 2,670 |

So Flink's own kind of map would save about 1,300 of the 9,330 ns that release 0.6.0 takes for topn, and a map that cost nothing would save 2,200. Alone, these would bring topn from 0.6 times Flink to 0.7 and 0.8.
The profile is flat. Searching nodes is 20% of the task, waiting for leaves 9%, and hashing 7%.

- [Encoding a key once for a get and a put, with two smaller savings,](paths/fewer-steps-in-a-map.patch) gained nothing: 3,250 and 3,230 ns against 3,300 and 3,240.
- A hash table for each busy map gained 1.17 for the whole pipeline as a prototype. It was not taken further. Between barriers, its entries are outside the key's cells, which crash bundles, drafts, trials and the test kit all read.
