# State past memory, and past the disk

## The problem

In 0.6.0, a snapshot just larger than `--disk` cut deduplication from about 250,000 events a second to 7,000. A node that inherited tasks starved its tables. Filters had to fit a third of the heap, and a snapshot could be four times its live state.

All figures here are single runs of `bench/large` with S3's delays, on three cores that the store shared, on a busy machine. They show directions and no more. The changes of one commit were not measured apart.

## What was changed

| Change | Why | Seen |
|---|---|---|
| Quotas for the runs that flushes and merges have on their way, an eighth of state's memory each. Indexes give way before tables. | Each task had up to three buffers for each flush and merge, so they grew with the tasks that a node inherited. | After a kill, each task kept 5 MB of tables, where it had kept under 1 MB. |
| Indexes packed outside the heap, with 4 bytes for a block in place of 12 | The heap limited the state, and for larger values the rows were most of an index. | The saving paid for 8 bits a key in the largest layer, in place of 6. |
| Reads from a distant store start when a record enters the look-ahead, and the task goes on | A batch with one such read waited a whole round trip. | See the next row. |
| Outlines | Most reads of the store were false positives. | With the row above, dedupe at twice the disk made 185,000 events a second, against 410,000 with room. 0.6.0's design made 7,000 just past the disk. |
| A full merge at 1.4 times what a sample finds live | Dead versions filled the disks. | A test shows it. It waits while a pipeline is behind and the disk is under half full. |
| Merges upload beside spills, 8 at a time, and long ones stop for 30 s while a pipeline is behind | See below. | Output was fresh 13 s after a kill, where it had not been within 40 s. The two runs had different cores and loads. |

## Options that lost

- **Let buffers exceed `--memory`.** That cured the starved tables in a prototype, but breaks the bound.
- **Gather 6,000 keys and wait for them.** A prototype made 37,000 to 47,000 events a second. The task still stood idle for each round trip.
- **Look whole keys up in the background.** A result could go stale if the key was written, flushed and evicted meanwhile. Blocks of runs never change, so reading those ahead needs no such care.
- **More bits in the stored filters.** At 20 times memory there are about 13 bits for each key in all. An outline costs no memory, and needs no new format.

## Wrong guesses

- We took merges for too greedy after a kill. They were starved: their lane waited for every spill and was two wide, so tasks piled up 50 to 60 layers and stalled. The layers fell to 15 within seconds once the store's delay was removed.
- At 53 times state's memory (`memory=64 times=20`), giving way made things worse: 3.4 reads an event, against 0.8. There the filters fit in neither design, and the new one leaves them less room.
- The first sampler counted into an array named `bytes`, which its cursor's own field hid, and so never found garbage. Its test passed all the same, after a minute, when its clock reached the six-hourly merge.

## What limits it now

A node has 256 reads on their way, so at 37 ms the roofline is 6,900 a second. Each costs about half a millisecond of CPU, nearly all in the AWS SDK, so three cores are full at about 3,000. A leaner ranged read is the next step.
A run that is evicted is read back from the store to make its outline, which could be made from the file instead.
