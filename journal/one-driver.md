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

Refusing all other code on a narrow chain would be sound, but would refuse the usual fix too. So an extra record from an event outside the chain could still be missed, until the replay [ran those events too](chains.md#events-that-a-narrow-chain-lacks).

Two filter fixes were held against fresh runs on the same files. With the late records added back, every closed window of the two-stage sum was equal.

## An ignored parameter on captures of 0.4.0

The same pipelines were also recorded by 0.4.0. There an ignored parameter changed 18 lines in one and 109 UUIDs in another. Printing each step's watermark beside its log's showed two rules that differ between the releases.

| Change | Cause | Check |
|---|---|---|
| 8 sums were withdrawn and 10 added, all of one window. | Release 0.4.0 moved idle sessions on in epoch 26, and today's driver does so in epoch 28. A partition woke meanwhile, and the window behind the sessions was still open for its records. | All 10 equal the sums of the input files. Production's lacked just that partition's records. |
| 109 results of one step's timers got other UUIDs. Six also counted 148 records where production counted 147. | A record of 48,328 ms followed one of 48,337 ms that went to another task. Release 0.4.0 saw only its task's share, took it for ordered, and fired the timers of 48,000 ms first. Today it has no stamp, so it comes before them. | Three records of that shape gave the counts 1 and 2 in a real run of 0.4.0, and 2 and 2 in one of today's code. |

The first guess at the second was that a stamp is lower than the watermark which a record's own time implies. The input showed that the record has no stamp at all.
A trial of the three records on 0.4.0's capture was identical, so the change does not follow from every such record: today's code may also end a batch before it.

Both results are ones that a real run could give, so the code stays. Matching the old logs would take a second copy of the old rules, and would drop records that a real run keeps.
A timer that fires in another step than production's could keep its random values, if `KeyedRun` paired timers by key and time over the whole epoch. That would have spared 103 of the 109 corrections, and is not built.

## A channel that wakes behind its barrier

`try` with an ignored parameter said that an idle operator's state differed, in about 6 of 9 runs. Printing each step beside its log's showed the same start in all three captures that were looked at: at the end of an epoch,
production's sender said that it was awake, and the trial's did not.

An operator upstream had passed the barrier and been moved on at once. Its batch reached a task that was still aligning. The inbox holds such a batch for the next epoch, but counts its channel as awake from that moment, and the task
tells its consumers so. Its own log had no trace of that. So the trial left those consumers idle, moved one on where production had not, and fired its timers before a record that production took first.
The same gap could change published lines: a woken channel holds the watermark back, and in the trial it did not, so its next record was late. `WokenBehindBarrierTest` stages that.

| Option | Outcome |
|---|---|
| Let a held batch wake nothing until its epoch | Not built. A long alignment would make that channel's records late. |
| Infer the waking from the closing snapshot | Not built. That says whether, but not when or on which channel. |
| Have the inbox give out an empty batch for the waking, which is logged like any other | Chosen. It needs no new entry, and costs one step for each such waking. |

If a fix's sender does not wake in the next epoch, the channel falls idle again there. Logs of 0.4.0 lack the batch, so the scheduler still presumes a waking where their records stop waiting within a grace.
