# Lists, maps and many panes: one tree, stored as ordinary cells

This is the first design. [maps.md](maps.md) has the later packed nodes, which are edited in place.

## The problem

Appending to a huge list, or changing one entry of a huge map, must not rewrite it. A window of 3,600 panes must not
cost 3,600 steps a record. And all of it must spill, restore, rescale, and replay one key at a time.

## Options

**Sub-keys in the run format**, as the design first had it: each element is an entry, sorted by key and sub-key. Iterating
then means merging every layer with the memory table, and a hash table cannot list one key's entries without a second
structure. Clearing needs range tombstones, which every lookup and compaction must then honour. This was not built.

**A B+ tree whose nodes are cells.** The root lies in the key's value, so a small collection is only a few more bytes of
it. Other nodes are *parts*: cells whose hash takes its high half from their owner's. Key groups use only that half, and
the memory index only the other, so parts stay with their owner through a rescale and lie beside it in every run, yet
spread evenly in the table. Eviction, flushing and compaction did not change at all. The run writer gained one line: a mark
in the filter, so that fetching a key with no parts reads no extra block.

The tree was chosen. Lists are trees keyed by a counter, and totals are trees of one entry.

## What it costs

- A change rewrites a 1.5 kB leaf instead of one element. In `PartTreeTest`, no append to a list of 300,000 reads and
  writes more than 12 kB together.
- Which parts an event needs is known only when the code asks, so cold parts are read one at a time.
- A tree's bytes depend on the order of its changes. Replay repeats that order, so fingerprints match.
- Elements are opaque to Avro, so schema resolution would have let a changed element type through, to be decoded
  wrongly. The field that holds a tree is named after a fingerprint of its element types, which turns that into a refusal.

Splitting inner nodes by bytes alone was wrong: with keys longer than half a node, every split would have added a level.
Inner nodes now split only at eight entries or more.

## Windows

Up to 24 panes stay inline, which is parcel-eta's path. Beyond that a key's panes move to a tree. That fixes the record,
but a window that slides by a second still merged every pane each second.

Two stacks would make that constant, but one late record invalidates a whole stack. Updating coarser totals with each
record would merge in arrival order, and an aggregate need only be associative. So totals of aligned blocks of 4, 16,
64… panes are worked out when a closing window first needs them, and a late record removes the few blocks above it. With
3,000 panes a window and a late record before a quarter of the windows, `PaneTreeTest` holds this under 40 merges a window.

## Expiry

Removing state when a timer fires would make what a record sees depend on how prompt timers are. Instead each event
first removes what the watermark has expired, and the timer only sweeps keys that have gone quiet. Each inner node keeps
the earliest time under each child, so that reads only the leaves that have something to remove. One case needed a rule:
at the end of input the watermark jumps to infinity, and every pending timer would have found its state gone. Time now
stands still, for a key, at its own unfired timer.

## A change that kept tests could not see

An approved file gave each key's final value, and a large collection's value is only its root. A change to an element that kept
every leaf's size left the root as it was, so a test of state passed, and `keep` refused such a fix as changing nothing. Verdicts
were never affected, since fingerprints cover the parts that an event writes. The line now ends with a digest of the key's
parts. Printing the elements would be easier to review, but a kept test is meant to stay under 50 kB.

## A busy key

With half of all events on one key, operators that keep a tree cost two to three times what they do on even keys. In a profile of timers, a quarter went on
finding and copying the same nodes for every event, and another quarter on walking nodes, where each entry's place waits for two loads from the one before.

1a072f4 keeps a task's last 128 nodes on the heap, and walks a node on the guess that the next entry has the same lengths as this one. No stored byte or
fingerprint changed, as lists and maps must replay from 0.1.0. `bench/operators --events 1500000 --spans 750000`, old and new in turn on a busy machine, in ns an event:

| | Skewed, before | Skewed, after | Even, before | Even, after |
|---|---|---|---|---|
| Interval join | 3,140, 3,093, 2,673 | 2,173, 2,173, 2,727 | 1,547, 1,360, 1,560 | 1,773, 1,453, 1,633 |
| List | 1,920, 2,093, 2,000 | 1,827, 1,807, 2,053 | 1,080, 1,080, 1,133 | 1,033, 933, 1,060 |
| Timers | 5,887, 5,113, 5,173 | 4,680, 4,493, 4,873 | 1,687, 1,860, 1,620 | 1,680, 1,527, 1,720 |

By the medians, the busy key is 30%, 9% and 10% cheaper, and still costs 1.3, 1.8 and 2.8 times the even keys. The join on even keys was 5 to 15% dearer in all three pairs,
and we did not find why. Each event still copies, hashes and stores a whole leaf. Leaves of 640 bytes for joins were no better in one run (2,695 against 2,120).
Storing a leaf once a batch instead of once an event was not built.
