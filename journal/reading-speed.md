# Results that don't depend on reading speed

## The problem

A batch has one watermark, which holds after its records. So an operator that kept each key's first record for 24 hours gave one row for a file of 60
hourly records, and three rows for the same file at 20 lines a second. Timers had the same fault: a timeout fired between two records only if a batch
happened to end there. So did ties: with a lag of zero the watermark reached a record's own time, and its twin was late only if it came in the next batch.

## Options

| Option | Why not |
|---|---|
| Expire by the record's own time | It is free, but with several partitions one that is far ahead would erase state that punctual records still need. It does nothing for timers. |
| Put the source's watermark in every row | It is exact even for input that is out of order. It costs bytes on every edge and in every log, for a guarantee that only a single partition can have. |
| Let the task spread the batch's watermark over its records | A record's watermark would depend on the records after it, so one key could not be replayed alone. |
| Cut the batch before the task sees it | Chosen. |

None of the first three was built. `Pacer` cuts a batch between times, but only if the batch is in order, its watermark has kept up with it, and no
other channel is live. Most batches of a real shuffle fail that test at their first record. The pieces are ordinary causes, so logs, bundles, slices and
old recordings needed no change, and neither did the loop that handles records.

Three smaller things were needed before the result was exact.

- A route that filled up in the middle of a read went with the watermark of the read before. A source with one partition now gives that of its last line.
- A source's tasks that have no partition hold the watermark until they say so. The first batches raced with that, so they now wait for every channel.
- The last read brought its lines and the end of input together, so timers that a slow reader fired in time saw the end instead. They are now two causes.

## What it costs

At first every new time began a piece. On one sorted file with a record each millisecond and 10,000 keys, a pipeline that keeps each key's first record for an
hour then took 2,140 ns of the node's CPU a record, against 1,180 in release 0.2.0. Now a piece ends only before a record whose key has a timer or an expiry
due, or that repeats a key where there are timers: 1,320 and 1,440 ns, against 1,180 and 1,470. These are runs of 8M records on a busy machine, with warm-up.
Pieces are logged unpacked, so that run logs 34 bytes a record where an operator with no expiry logs 6.

Code that reads `watermark()` for a record can see every rise, so it still gets a piece for each time. Nothing tells us that beforehand, so a task cuts its
first 10,000 pieces finely and goes on if the code has asked. Code that first asks later than that sees an older watermark for the rest of that one piece.

## What failed

The first version fired all due timers before each piece. `TimerStormTest` showed that a barrier then waited behind 100,000 slow timers. Now a piece waits
for 100 ms at most. After that only its own keys' timers fire first, as a recorded visit, which keeps each key's order and lets the barrier pass.

## Timers that never end

After the end of input every timer is due, so a heartbeat ran for ever and filled the store. Dropping the timers that timers set would lose the second and
third reminder of a chain that does end. Counting a key's timers across events needs state, and a restart would reset the count after more output had been
published. So a chain is followed to its end within one event, and fails at a million links: that is a function of the log, it replays, and nothing of it
is committed. The price is that after the end of input, timers are in order of time only within a key.

## Times in the future

A fixed limit catches microseconds but not the year 2072. A limit from the clock alone refuses made-up data that is dated next year. The rule uses both the
clock and the partition's own highest time, and looks at the clock only after a leap of a day, which costs a line one predictable comparison.
