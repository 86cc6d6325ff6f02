# One rule for objects in stored lists and maps

**The problem.** The first fix for lost changes tracked objects that were put as well as those that were got. A history needs the opposite, so it gained three exceptions: for the key's value, for another collection's object, and for an element that later became either. Each tested the outer object's identity, and each bred a wrong answer.

**The rule.** What goes in is a copy. What comes out is the entry's own object, until it is given back to that collection.

| Option | Why not |
|---|---|
| Java's aliasing in full | `history.add(cart); cart.cents += x` changes its answer from 0.7.0's, and only until the call ends. |
| More exceptions | An object inside a wrapper can't be seen without walking every value. |
| An object that was got stays its entry's after a `put` | `last = map.lastEntry().getValue(); last.cents += x; map.put(now, last)` was right on 0.7.0, and would change the earlier entry. |
| A `put` after a `get` that found nothing is tracked | It would serve `put(k, t = new Tally()); t.count++`, but the same calls keep a history's first value of each day. |
| Each reading is a new object, and all are tracked | Two that both change would lose one of the changes. |

The maps have no `computeIfAbsent`. SQL and hosted functions are not tracked, and put back what they mean to store.

**What it costs.** `put(k, t = new Tally()); t.count++` [loses that change](bugs/change-after-a-put-is-lost.md), as in 0.7.0. A program of 0.7.0 that changes what it got, and relies on that being lost, answers differently once upgraded. No fix of the lost changes can avoid that, and the changelog lists such code.

**Speed.** A scan no longer builds an index, since a key beyond all those seen so far can't be tracked yet. An index is built only after eight searches, so a scan and then an `add` builds none. What is put costs nothing more. In `TestPipeline`, 3,000 scans of 1,000 elements with a number and a string took these times for each element, in the last three of four rounds on a shared machine:

| Elements | Before | After |
|---|---|---|
| A plain class | 227 to 240 ns | 155 to 189 ns |
| A record, which is not tracked | 106 to 148 ns | 94 to 115 ns |

The rest is the second encoding, which is the only way to see a change.

**The limit of 32 MiB stays.** Keeping everything fills the heap in a loop that only reads. A weak reference loses a changed object before it can be encoded, at the collector's whim. Objects that were put or given back no longer count towards it.
