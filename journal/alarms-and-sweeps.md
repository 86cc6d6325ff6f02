# Expiry with fewer timers

All figures are from a machine with a load average of 50 to 80 on 32 cores. Builds that are compared ran at the same time, so only figures within one table compare.

## A script's keys

**The problem.** SQL's deduplication with a lifetime took two thirds of Flink's CPU with large state, and 240 bytes a key against 115 with `expireAfter`. A key had a tree for its clock timer and a list for its term in its value.
It had a timer for the end of input. It also had a cell and a timer in the index of clock timers, which is a second state with its own tables, runs and merges. So its name was stored four times.

| Option | Verdict |
|---|---|
| Let what has expired read as absent, and drop it in merges | Not built. See below. |
| Keep the clock timer in the value, and only index it by the key's wake time | Not built. It leaves about 60 bytes of timer and term in each value. |
| An alarm, which is only the key's wake time | Built, for plan version 2. |

An alarm's time is moved into a range that no watermark reaches. So the task's own state is its index, and the end of input rings it as any other timer. It goes by the clock that leaves out stops, so it is never early, and mostly says all that the term did.
The state shows only its first wake time, so an operator with timers of event time can't have alarms. Those keep their clock timers, and so does Java code, which may set a timer at any moment.

This is `bench/large/once.py pipeline=sql memory=32 times=10 retention=2s`, once each, with every output right. The first two rows are one build. It had the first form of alarms, in which the engine erased the key by itself.

| | CPU µs an event | Reads an event at 10x | Snapshot, GB | Written, GB |
|---|---|---|---|---|
| Plan version 1 | 31.5 | 3.37 | 0.79 | 3.48 |
| Plan version 2 | 11.3 | 0.21 | 0.32 | 0.63 |
| The same in Java, with `expireAfter` | 9.8 | 0.22 | 0.32 | 0.64 |
| Flink's SQL | 21.0 | 0.22 | 0.18 | 0.82 |

These runs are short, and warming up is a large part of them. SQL is now as dear as Java, and what is left against Flink's 62 bytes is a run's timer, which repeats its key.
An alarm then came to call the timer function, so that a join can sweep by it too. A join of 3M rows with 1M that fits in memory took 61 s against 69, in one run of the whole `sql` command.

No key expires in that benchmark. So one node with 32 MiB also took 20,000 new keys a second, with a lifetime of 15 s. Once warm, it used 32 µs an event by plan version 1, and 18 by version 2. Both gave every row, and the second's captures audited as identical.

**What went wrong.**

- The leader knew that a snapshot needed the time of its clock by the index's runs. With alarms there are none, so a stop would have aged the state. No test failed, since the test kit sets that clock itself. It was found by reading the page on formats. A task that may have alarms now notes a time itself, and `RunningClockTest` has the case.
- The first test compared the two plan versions on random queries, and 4 of 12 differed. But plan version 1 also differed from itself under another seed, in 2 of 12. Once rows have partly expired, the order in which one row's copies reach a join matters. The test now draws queries in which each row takes one path, and compares every line.

## A join's lone records

Most keys of an interval join have one record on each side, and each had its own timer. In a join over a day, the payment's came up to six hours later, and so read a cold key only to write it again.
Now a side's only record stays until the key is swept for the other side. Letting all records wait would be simpler, but a busy side that is hardly kept would then be kept for a day. So it costs at most one record a key.

| `pipeline=join memory=32 times=10`, twice each | CPU µs an event | Reads an event at 10x | Snapshot, GB | Written, GB |
|---|---|---|---|---|
| Before | 43.0, 46.1 | 0.70, 0.68 | 0.74, 0.76 | 2.62, 2.73 |
| After | 37.9, 38.5 | 0.51, 0.58 | 0.59, 0.61 | 2.09, 2.15 |

In memory, one task with a partner for one record in four showed no clear gain, and took 5% more memory. SQL's interval join can't do the same, since a late row pairs with whatever is still kept.

## Why each key still has an event

In one task of a join in memory, timers were 44% of the time. Sorting them and finding their keys was 18%, and removing the keys about 9%. Something must do most of that anyway, so about a fifth of the task could go, which is some 5% of the suite's join.
With large state, dropping keys in merges would gain more, since a run would need no timers and no removals. But it needs all of these, and none was built:

- Captures read other runs than their task does. A key that a merge has dropped must stay absent in the unmerged runs, though a rescale can lower a task's watermark and a clock can step back. So each snapshot needs a floor.
- An audit compares the state at an epoch's end, and `try`, `keep` and anchors all read cells. Each must apply that floor.
- A tree's bytes depend on when it was swept, so only whole keys could go quietly.

## Ranks in SQL

A top-N read each row whose rank moved twice, in case a function changed it. A script's rows never change, so they are read once. Long entries and keys of bytes also got shorter paths. These were timed together, once, with 2 million events.

| CPU µs an event | q0, untouched | q7 | q9 | q19 | q20 |
|---|---|---|---|---|---|
| Before | 2.78, 2.24 | 6.71 | 9.76 | 9.36 | 6.94 |
| After | 2.48, 2.11 | 6.80 | 9.92 | 7.95 | 6.57 |

Only q19's gain is beyond the noise, and its profile had the second read at a fifth of the keyed tasks' time. **q9 is as it was.** Its profile is flat, with no method over 3%.
Encoding each joined row takes 17% of its keyed tasks, and most of what follows the join is spent on rows that are then dropped. So the cure is still [to run the top-N inside the join](sql-speed.md#left-to-try-in-order).
