# Recording the clock, random values and timers

**Problem.** What an event learns from outside must replay in a whole task, in one key's slice, in a range trimmed from that, in a
crash bundle, and for fixed code that sets other timers and asks other things. It must cost a pipeline that learns nothing no
time for each record.

## Where readings go

They are a field of the `Effects` entry that already follows each cause, and each item names its event's number in the epoch.
Cutting a step is then a filter on those numbers, in the one method that every kind of slice goes through.

| Considered | Why not |
|---|---|
| Inside the per-event trace | Every reader of traces would parse them, and `sameAs` would compare what was asked as if it were output |
| Entries of their own | Each reader that pairs a cause with its effects would need to know them |

Changed code can fire other timers, so position does not identify a timer. A key's timers in a step stand for that key's in
production, in order. A first design seeded timers from key and time; a timer set twice for one time would then repeat a UUID.

Every batch records its time, six bytes, whether or not the code asks. A fix that starts to read the clock is common, and without
this it could replay no earlier incident.

## The clock

Nanoseconds a call, best of seven runs of 2M in batches of 500, one JVM for each cell:

| | The JDK's | Recorded |
|---|---|---|
| `currentTimeMillis` | 22.1 | 3.3 |
| `ThreadLocalRandom.nextInt` | 2.3 | 6.0 |
| `randomUUID` | 181 | 8.7 |
| `exp`, `sin`, `pow` | 6.5, 8.0, 10.1 | 7.9, 19.5, 29.9 |

Reading the real clock each time would be exact, for 22 ns. Once a batch would hang `while (now() < end)`, and show a slow call as
taking no time. So the interval between real reads doubles up to 64 while the clock stands still, and returns to one when it jumps or
the task has waited. Only changes are logged, so at most one item a millisecond.

`nanoTime` is not redirected. Libraries pass its values between threads as deadlines, and mixing two origins would break them.

## Random values

A value is a hash of the seed, the event's number and how many the event has drawn. One 64-bit stream would make UUIDs collide after
about 2^32 of them, which is 40 minutes of the fleet, so draws alternate between two independent 64-bit seeds. The stand-in for
`new Random()` has no state, which makes the usual static generator replay. `SecureRandom` is reported, not redirected: a seed in
a log must not stand behind a key.

## Processing-time timers

A key has one wake time in one queue, ordered by event time.

| Option | Verdict |
|---|---|
| An operator uses one clock or the other | Simple, but timeouts beside windows are the usual reason to want them |
| Both in one queue, in disjoint ranges | A key needs two places in it, and whichever range is lower hides the other |
| An index on the heap, rebuilt by a scan at each start | Recovery would grow with state, and the heap with keys |
| **Timers in the key's value, and an index in a second state** | Chosen |

The index holds only wake times, and its runs carry a flag in the same snapshot, so it spills, restores lazily, rescales and is
collected by code that existed. Replay does not use it. Any event of a key first fires what is due by the recorded clock, and the
index only gives quiet keys an event. So slices, state fingerprints and the closing check needed no change. The price is that a
timer which a fix adds fires at the key's next recorded event, or not within the bundle.

At the end of input they fire, since dropping them would lose whatever they were to flush. Each fires once, or a periodic one would
never let the pipeline finish.
