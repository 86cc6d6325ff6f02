# Joins, sessions and timers inside one key's cell

## The problem

Each new operator had to replay, slice by key, rescale and spill. The log, the slices and the state engine knew one input type and
one value, timer and set of parts for each key. Every operator that needed more would have had to be taught to all three.

## Two inputs

A side could have been a property of the channel, as in Flink. Then everything that prints or re-types a record (`show`, `trace`,
divergences, kept tests) would need the channel too. Instead two inputs are one Avro union of `Left` and `Right`, for one byte a
record. No code in `replay` changed, and `connect` gives an ordinary keyed flow, so windows, fields, tables and lookups work on it.

Two things were caught while writing it. Schemas derived apart both call their first map entry `Entry1`, so the sides are derived
together. And when both sides come from one operator they share a port, since two would reorder a partition's records.

## Joins

Both kinds keep each side in a tree ordered by time, as the bytes that arrived, and decode only what pairs up.

A window join could wait for the window and emit the product, as Flink does. One hot key's product would then be one event, which no
barrier can interrupt, and each late record would repeat all of it. Pairing on arrival gives the same pairs at the same event time,
and makes both joins one algorithm with different ranges.

An outer join usually marks each record that has matched, which rewrites it. Here right records are kept longer, by the length of
the interval, and a left record that expires asks whether any lies in its range.

## What is late for a session

Flink accepts a record behind the watermark if its own window is still open. That record may belong to a session that has been emitted,
so it silently starts one that overlaps it. Remembering each closed session for one more gap would tell exactly, for a second timer a
session. The rule chosen needs no memory: behind the watermark, a record counts only inside a session that is open. `LatenessTest`'s
model keeps every session for ever and asserts that no accepted record touches a closed one.

Neither windows nor sessions store whether they have fired. A late record first runs its key's overdue timers, after which everything
behind the watermark has. So allowed lateness added nothing to the state of windows, or to the path of a punctual record.

## Speed

A throwaway driver fed `OperatorCases` to one `KeyedTask`, tracing, with no source or uploads: the task's thread CPU in ns an event,
the better of two runs of 1.5M, on a machine at a load of 35 on 32 cores. Skewed means that one key has half of the events.

| | Even, 10,000 | Skewed, 10,000 | Skewed, 500,000 |
|---|---|---|---|
| A count for each key, for scale | 45 | 44 | 62 |
| Sessions, before and after | 124, 111 | 107, 102 | 140, 127 |
| Window join | 352, 339 | 1,071, 886 | 1,389, 1,126 |
| A list | 458, 453 | 1,050, 894 | 1,262, 1,073 |
| Timers, set and fired | 825, 772 | 3,984, 2,160 | 5,771, 3,214 |

The guess was that a hot key pays for copying and hashing 1.5 kB nodes. The profile said 40% in the linear search of a node.

| Tried | Timers, skewed, 10,000 |
|---|---|
| As it was | 3,900 to 4,200 |
| Comparing the first word, in a loop over raw offsets, and removing in one descent | 3,000 to 3,150 |
| Comparing two words, through the ordinary cursor: shorter, so kept | 2,940 |
| The first, with nodes of 768 bytes | 2,390 |
| The first, with nodes of 512 bytes and roots of 170 | 2,340, but even keys rose from 830 to 1,150 |
| Two words, nodes and roots of 512 bytes, and `put` returning the old entry | 2,160 |

Small nodes gave joins only 15%, would triple their cold reads, and for lists would change the bytes that old bundles are checked
against. So only timers and sessions, whose entries are a few bytes, have them.

Next slowest were the three that fire a timer for each entry of a hot key, since expiry scanned every node on its path twice. Stopping at the
first entry that stays, in trees whose keys are times, took the outer join from 1,845 to 1,580 and `inTimeOrder` from 1,735 to 1,555.
With small nodes as well, thousands of open sessions went from 1,812 to 1,437.

A hot key with a large tree still costs three times an even one, because each event reads and writes its path through the state
engine. Keeping decoded nodes for the length of a batch should remove most of that. It was not built: each event's fingerprint, and a
crash's evidence, are defined on the bytes that the event leaves.
