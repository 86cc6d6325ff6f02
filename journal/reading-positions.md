# Reading positions

## The problem

If several tasks wrote one key of an output in an epoch, the task with the highest number won, however old its row was. The [bug's file](bugs/key-from-several-tasks-keeps-any-row.md) has the symptoms.

## The rule

Each task's last row for a key competes, and the one whose source record was read last wins. The winner is always some task's last row, so a wrong position is no worse than before.
No operator sees a position, so logs and replays are as they were. A trial works the positions out again from the logs' clocks and the order of their lines.

No rule can do much better. Let one partition have a then b, and another c then d. If one task handles d then a, and another b then c, no row is last in both its task and its partition.

## Options

| Question | Chosen | Rejected |
|---|---|---|
| What is a position? | The node's clock, with a count below it. It rises within a source's task even if the clock falls. | A count alone: a followed folder gives successive files to different tasks, and a file that came 10 s later would lose to a longer one. The time since the barrier: it needs no agreement among clocks, but a paused node or a slow start shifts it by seconds. |
| How fine is it? | One for each record that a source writes, and one step more for each further result of an event. | One for each line, which was the first version. A line that a `flatMap` made into a deletion and a new row then gave a tie, which the deletion could win. |
| How is the epoch ordered? | Only winners that a later task would replace are moved, to extra parts at the end. | Merging the tasks' rows by position. A task that has handled one partition's late record would carry that position into all its later rows, and every task's part would be open at once. |
| Who finds the contests? | The leader, from each part's keys' hashes and positions: about 12 bytes for each key of a part. | Reading the parts, which would take every record through the leader even if no key is shared. |
| How does Kafka get it? | A contested epoch is one share. Any other stays parallel. | The shares in parallel, and then one more with the winners. It would keep the speed, and is the next step if contested topics prove common. It needs a second phase in `ParallelSink`, which users' sinks would have to follow. |
| What does a timer take? | The highest position that its task has had. | The highest among its task's records up to the timer's time, which would also order different tasks' windows. That needs a step for each distinct time that is still open, so it has no bound without thinning. It was not built. |

Two keys may name one row, and only the table knows which. So if its `storedKeys` says that it respells any, the leader reads each key's row once and asks. For a row with several spellings, the value that was read last moves to the end, and the deletions that were read after it follow.
Moving just the last of all would be wrong: the table ignores a deletion of a spelling that was written over, and the value before it would then be any task's.

The leader's table of keys takes at most an eighth of its heap. An epoch with more keys is gone through once for each range of hashes.

## What it costs

These are rough: 4 million records through one shuffle, with four tasks on one node and three cores of a shared machine. Each cell has the node's CPU seconds in two runs, which alternated between the releases. The pipeline does nothing else, so any real one pays a smaller share.

| Output | 0.6.0 | With positions | More |
|---|---|---|---|
| A folder, with 10,000 keys, which shows the tasks' part alone | 2.41, 3.09 | 2.56, 3.40 | 6%, 10% |
| The same, with every key distinct | 2.80, 2.87 | 2.99, 3.30 | 7%, 15% |
| PostgreSQL, with 10,000 keys that each have one task | 4.41, 4.83 | 4.76, 5.26 | 8%, 9% |
| The same, with every key written by every task | 3.58, 3.87 | 4.91, 4.52 | 37%, 17% |

The time from submission to the end rose only in the last case, by 20% and 5%. There a part that has winners is read twice. A folder needs no order, but its parts keep their positions, since an epoch that waits may be redirected to a table.
Kafka's loss of parallelism in a contested epoch was not measured.

## Where the work is skipped

`SharedKeys` reads the plan. Positions travel only on the way to an output whose records have keys, and not even there in these cases:

- One task writes the output.
- It has `delivery=at-least-once`, so that nothing can be reordered.
- A script only appends to it.
- A script's one operator keeps the rows that it updates there, and the key is a topic's or has only whole numbers, booleans and dates. A table may take two texts for one key, and those come from different tasks.

Java code computes an output's key with any function, so no plan proves anything of it.

## What stays open

**Between partitions no rule can be right.** Let one partition have a and another b, both waiting when an epoch begins. One task would read them in either order, as its polls fall, so either row is a result of one task. Nothing in the input says which the user means. A clock that is ahead only chooses between those two, unless a was read before b was written, within one epoch and within the clocks' difference. Knowing that would take a message between the sources for each record.

**Between timers one can be, and 0.8.0 has [a part of it](bugs/earlier-timers-row-wins.md).** One task fires timers in order of time, so the later time should win. The option in the table above is not exact, since a later window's records may all be read first. An exact one needs the timer's time beside the position, because a timer's row also competes with records' rows, and a position has no spare bits. Staged positions now have it, and batches do not.
