# Records held over a barrier

**Problem.** A record must follow its key's due timers, and the barrier came behind the record. So one record that passed 20,000 timers of 1 ms held its epoch, and `stop` and `rescale`, for over 20 s.
Five looks rejected designs on paper ([one key's timers](bugs/one-keys-timers-hold-the-epoch.md), [timers before a window](bugs/timers-before-a-window-hold-the-epoch.md)). The two cases have one cause.

**Decision.** Once one record has waited for 2 s with a barrier on its way, the task polls on until it has the barrier, and stores what it has yet to handle. Those records are logged as ordinary input when they are handled, in a later epoch.
So the log is the one that the task would have written with no barrier there, cut at another place. The 2 s choose only between two ways to the same results.

| Most timers in one epoch of 1 s | Before | After, in one run on three busy cores |
|---|---|---|
| One key's 20,000 | 20,000 | 1,371 |
| 15,000 keys' before a window | 15,000 | 1,639 |

## Options

Only the last was built.

| Design | What decided |
|---|---|
| The source waits at a leap | It needs a rollback or a guess, and does not serve a record that a timer made. |
| The record waits in its key's cell, as with `inTimeOrder` | Trials would need nothing new. But every reader of state would have to know of it, each timer would have to look for it, and a cell can't keep the order among keys that a window sees. |
| A record that emits nothing goes ahead of other keys' timers | It would pass the second case only, and needs a trial run of each record. |
| Holding and releasing are both events | Each record would be two events, in every tool. |
| The log is cut sooner | A task's replay, `find` and `keep` needed no change, since a log has the bytes of all that it handles. |

## What it took

- **Storage.** Held records are runs of their own, with a cell for each key, so the collector, forks and rescales treat them as they do the index of clock timers. Each has the watermark to handle it at.
- **The snapshot's watermark is the one after the held records.** The task's own was the first thought. But a restart takes the highest of an operator's watermarks, which could then fall from one commit to the next. A task that restores records starts lower by itself.
- **Edges.** A sender's output is read from its consumer's log of the same epoch. `Held` entries complete that, and the next log's header says how many of its first records to skip.
- **Visits.** Before a barrier, a record's key was visited in one event, however many timers it had. A visit now stops after 64. The limit is in the cause, and only where it was reached. A limit in the rules would have been wrong: other code with more timers would have had its record overtake them.
- **Trials** leave a channel's remaining passages to the next epoch. The first version refused every range with a restart among held records. That meant that one `stop` at such a moment made all earlier history impossible to repair.
  A trial now compares what it has left with what production held, and carries on with production's if they are equal.

## Wrong guesses

- The earlier looks held that pairing across epochs would touch every tool. It touched the readers of edges, the chain's fetch, and the trial's channels.
- The model test's first failure was the model's. A timer that is set in the past has a late result, which a window is sure to drop only at a parallelism of 1.
- Held records first kept their reading positions. Those decide only within an epoch, so a held record's row would have replaced that of one which was read later. Such operators don't hold at all.

## What it lacks

- The barrier still waits where a promise needs all earlier records before it: in scripts, with broadcast tables, ordered inputs or a connector that may have transactions, and before outputs with a key. It also waits in an operator with clock timers, and behind 8 MiB.
- A trial can't start among held records within an attempt, or pass a restart among them if its code would have sent others. It says so.
- A chain can't judge a fix that changes what a holding operator is sent, and does not follow a held record back over a restart. It says so.
