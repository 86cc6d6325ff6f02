# One driver for production and trials

## The problem

`try` and `repair` had their own account of watermarks. `RecordedMerge` and `Inlet` inferred from a log which channels had held production's watermark back,
`InputPacer` was fed reconstructed stamps, and `Wishes` moved idle operators on by running the whole range up to 20 times. Every rule of production's had to be
written twice. The last open case was one more rule that had been written once: records that wake an idle source wait until the source's other tasks have had their
grace, and a repair of records that only the fix sends did not wait, so it did not pace them.

## Options

| Option | Outcome |
|---|---|
| Add the missing rule to `RecordedMerge` | Not built. It mends one case. |
| Order all arrivals by their senders' clocks | Not built. Any such order is one that production could have had, but a change that does nothing would then differ from production wherever two channels race. |
| Add arrival times and the driver's state to the log | Not built. It changes the format and does nothing for existing logs, and both can be had without it, as below. |
| Take the log's merged watermark while the channels agree with production's | Dropped on paper. Stamps raise sibling channels, and idle tasks move on for their readers, so equal channels do not mean an equal watermark. |
| Cut what the senders now say where the log has batches, and give that to `KeyedDriver` | Chosen. |

## The design

A task of a trial sends what a node would: records with their stamps, and signals of its watermark and idleness. Each signal also has the watermark that production's
sender had at that point, which gives it its place in the consumer's log. `ChannelCursor` cuts that stream, and `Scheduler` chooses the next channel. They only pass on what a
sender said, in its order. So a poor cut can give another schedule than production's, and never one that production could not have had.

The log still decides what a node leaves to chance: where input or a barrier cut in on due timers, whether the inbox was empty when an idle task could have moved, and, while all that arrives is
as in production, the batch at which a grace ended. A run that begins in the middle of an attempt first gives each inbox what its senders had already said. The standings for idle
tasks are two epochs old, so they come from the same pass.

Production's own code is given the logged causes with no driver, so the captures of every release replay as recorded. Other code runs on today's driver.

## What failed

The first version agreed with every real run that the tests had. It failed the stricter test, that a parameter which nothing reads gives "identical": in 5 of 40 runs with idle
operators, and in 2 of 30 generated pipelines. Printing the first step at which a task's watermark left its log's showed each cause.

| Cause | Mend |
|---|---|
| A sender says its last watermark before the end, and its own log lacks that. | The trial's last watermark is placed as production's equal. |
| A barrier cut in before an overdue timer, which no watermark shows. | An unchanged task fires nothing at the end of an epoch. |
| A barrier carries a watermark or idleness, and not both. | The idleness is carried into the next epoch. |
| A source was idle between two of its steps, too briefly to say so. | That goes in one batch with its end. |
| With a batch for each signal, a row of 22 operators on two tasks did not finish in 60 s, since each multiplied the signals. | What is sent in one millisecond goes together. |

## What is left

`Wakefulness` still decides how long a partition stays awake for dead letters that the fix can read, since production's rule is bound up with its readers.
A chain still places records with `Splice` and keeps production's watermarks. Its slices lack the other keys' records, so no driver could compute them, and kept tests approved that order.
Of 96 replays of generated chains, 2 showed a line that a real run lacks. One changed the lag, which a chain now refuses to judge. The other changed an upstream operator's other keys, which only a wide chain has.

## The independent check

A model that did not write this ran three pipelines on two nodes for 70 s, with 28,761 live records, partitions that fell idle and woke, a kill, a pause and a rescale.
They had windows, sessions, a join, unions, a table, waiting records, clock timers and slow timers. It then tried a parameter that the code ignores, over four epochs from each of 36 starts.
Of those 108 trials, 8 changed hundreds of lines. All are identical after the first two mends below.

| Find | Mend |
|---|---|
| A partition that wakes behind its barrier ends production's wait at once, but is logged in the next epoch. The trial ended the grace instead, and made that partition's records late. | If the log shows waiting records taken within the grace, the idle channels count as awake until one of them speaks or production's watermark rises. |
| A new grace was dated from the end of the last one, if that had not been seen to end. | A batch that wakes an idle task keeps its own time. |
| A narrow chain called a fix identical that made other keys upstream send into it. | It takes the keys that sent nothing, up to 10,000 events of their operator. Beyond that it can't verify code that matches everywhere, or that makes an event send which did not. |
| A chain of 0.4.0 gave a dropped record's UUID to the next record. | It refuses, by the rule that trials use. |

The first mend at first also took records that were released by their own channel falling idle for such a waking. `MovedOnTest` caught that.

Refusing all other code on a narrow chain would be sound, but would refuse the usual fix too. So an extra record from an event outside the chain can still be missed, and has a case in `faults/known`.

Two filter fixes were held against fresh runs on the same files. With the late records added back, every closed window of the two-stage sum was equal.
