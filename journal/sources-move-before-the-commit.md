# A source moves before the commit

## The problem

A task that moved opened from the commit of its last barrier. A source so read nothing for as long as the slowest node's uploads took, and held event time back until the other sources had used up their lead. [On 64 machines](where-the-time-went-in-0.7.0.md) that was 3 s, and it idled 17 of every 100 cores.

## The design

A source needs three things of that commit, and each can be had sooner. `SourceMoves` has the notes that the nodes exchange.

| What the commit gave | What gives it now |
|---|---|
| The old reader has closed, so a lock or a session is free | The old node closes the source and its at-least-once outputs, and then sends the `Handover`. Its staged output goes on uploading. |
| No record overtakes the task's own barrier on another connection | The old node sends a note behind the barrier to each node of its consumers, which passes it to the new node. |
| The snapshots of all the input's tasks | Each sends its own to the nodes that gain one of them, once its ledger is durable. |

The last looks dear, but no consumer takes a record of the next epoch until all those tasks have passed the barrier. It lets the task open by the same code, from the same snapshots, as it did at the commit. That matters most for a followed folder, whose tasks must agree on names.

The leader has no part in it. If a note is late or lost, the task opens from the commit as before. If the commit fails, the early records are rolled back with the rest of their epoch. The source hears `committed` only after the real commit.

## What we rejected

| Option | Why not |
|---|---|
| Hand over only the task's own positions | Five other things are worked out from its fellows' snapshots, and each would have needed a second way. |
| Let consumers put the two connections in order | Every batch would pay for a check, and the source waits for its slowest consumer's credit anyway. |
| Let each consumer's node answer when it sees a barrier that moves the task | A node that had no tasks may not know the old places. |
| Open a source with a coordinator early too | Its readers act on other systems as they open, as on PostgreSQL's slot, and are promised committed state. It still waits, and so does any source at a barrier that holds all tasks. |
| Open keyed tasks early | They need their own state's upload, which is most of the wait. On 64 machines the median node had uploaded at 1.8 s, and the commit came at 3.0 s. Moving keyed tasks idled 4 points there, so this could gain under 2. We did not build it. |

A source now runs while its consumers that move are still away. So it brings along the room that it had earned in their queues, or a node that had no producer would stop it after one batch. We did not measure that by itself.

## What it gains

parcel-eta's backlog ran on 30 nodes of one core, with 64 tasks an operator. Each node was stopped as `bench/lab/weather/hosts.csv` says, times 1.5, and each snapshot took 2.5 s longer. The waits were attributed as `bench/timeline` does, over 45 s. The runs alternated, and their output was not checked.

| | Before | After |
|---|---|---|
| Cores idle for a source that moves, in percent | 18.3, 19.0, 16.6 | 1.0, 2.2, 1.5 |
| Cores idle for a keyed task that moves | 8.4, 2.5, 6.6 | 5.8, 9.2, 4.4 |
| Cores busy, of the 80% that the spells left | 43, 41, 45 | 47, 46, 50 |
| Millions of scans a second | 0.90, 1.27, 1.31 | 2.12, 1.94, 2.46 |

The last row flatters the change, since the machine's own host happened to take about 7% from each run before, and under 1% from each after. The second run after it restarted in its last second, [probably for another change's fault](bugs/slow-host-passes-for-slow-records.md).

## Tests

`TaskMovesTest` strikes each node in each way as a source opens early, and fails that commit. `MovesTest` runs real tasks over wires that stall, drop notes or are cut at each step.
