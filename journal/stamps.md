# Stamps: each record carries its sender's watermark

## The problem

A watermark belonged to a batch, and [the pacer](reading-speed.md) worked each record's out from its time and the graph's shape. Each new shape needed a rule: a delay for each kind of operator, and a flush for each watermark where times were mixed.
Two shapes were still wrong. [A step of its own](bugs/step-of-its-own-makes-timers-depend-on-speed.md) looked like a merge, and [an overdue timer's result](bugs/overdue-timer-makes-windows-depend-on-speed.md) has a time that implies nothing.

## What was built

The sender knows its watermark as it writes a record, so it says it. A source stamps a record that is in order, if no other partition of its task holds the watermark. A keyed task stamps while its own input is ordered, or if its results come of timers.
A keyed task's stamp speaks for its whole operator. So it must be the only task, or a step whose other senders have been quiet since the last barrier.

| Question | Chosen | The other way, which was not built |
|---|---|---|
| Where stamps go | Beside the batch, as distances from the records' times. Equal distances take one number, so 2 to 4 bytes a batch. | A column in each row. Logs, bundles and slices would change, though a replay needs only the cuts, which are causes. |
| Who knows that a partition is the only one | The reader, from each source task's first word and the grace, as before | A mark from the source's listing. That ends the wait of up to 5 s, but a new file would lose its grace to a listing that is out of date. |
| When a step may speak for its other tasks | If no other sender has been awake in this epoch | If none is awake now. A sender that has just fallen idle may still have records on their way through another task. The barrier proves that it has none. |
| Input that is out of order | Its batch has no stamps | Stamping it too. One partition would then be exact in any order, but would be cut at each repeated key, and a backlog would drop records as late that it counts today. |

The graph now decides only where cuts can be left out, in `TimeUse`. `KeyedDriver` holds the inbox, the pacer and idleness, and is given its clock, so the test kit and trials run production's code.

## Numbers

These are seconds of a node's CPU, in three alternating runs on four cores of a busy machine. A `process` sets a timer for each record of 10,000 keys, and a window counts. The new build has the release's other changes too.

| Input | 0.4.0 | With stamps |
|---|---|---|
| 6M records in four unordered files, parallelism 2, on a new node | 13.5, 14.3, 13.9 | 13.8, 13.2, 13.7 |
| The same again | 7.6, 7.1, 6.9 | 7.8, 7.0, 7.8 |
| 2M in one ordered file, parallelism 2 | 4.1, 4.7, 4.5 | 4.4, 4.6, 4.5 |
| The same at parallelism 1, with the window behind the timers | 5.3, 5.2, 5.1 | 4.8, 4.9, 4.8 |

`StampsModelTest` compares random chains with a model that has no batches. It passed 200 seeds.

## What failed

The test kit had never waited for a source's first word. With production's driver it waited for ever for a partition that had no record, and three of its tests failed. Its sources now give that word too.
