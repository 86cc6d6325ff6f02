# Moving tasks within an attempt

This is the leader's side of a move. [architecture.md](../docs/internals/architecture.md#moves) has the steps as they are now.

## The problem

On eight real machines with no fault, release 0.6.0 fell three minutes behind at 70% of its peak, with over a quarter of its cores idle. The slowest machine changed 31 times in 15 minutes, and the pipeline moved five times.
Each move restarted every task and dealt new heirs, so it could not be afforded more often. By arithmetic on the stolen time, shares that are set every 3 minutes get 75% of the machines' summed speed, and every 4 s, 87%.
Drains and joins had the same cost. A rolling restart of N nodes restarted a wide pipeline 2N times.

## What was chosen

A barrier names the next epoch's owners, and the commit of its epoch records them. Nothing is ever undone: a failure ends the attempt as before, and the next one starts from whichever owners the manifest has.
So a move adds no recovery code, and the simulation's old invariants apply to it unchanged.

| Question | Options | Choice, and why |
|---|---|---|
| What can move | A swap of owner and heir; any seating | Any seating. The barrier carries the whole table, so a drain, a join and a swap are one message, and the policy is free to keep to heirs. |
| When the manifest learns | An entry before the barrier; an entry with the commit | With the commit. An earlier entry costs a write on the way, and would need undoing. A commit that times out and lands later brings its owners with it. |
| A node that has no task | Stays in the attempt; is only a guest for the move | A guest. An idle member would be one more node whose loss restarts the pipeline. The price is a deployment before a node's first task, which delays that move and no running task. |
| Which nodes a capture needs | A list in each commit; a count that the holders report | The count. It adds nothing to the manifest. A holder gives it only for epochs that it has ended, so a stale offer is still true. |
| When a node that has left may stop | At the commit; once all others have acknowledged it | The second. Otherwise a drained process can exit before a peer has heard of the commit, and that peer fails the attempt. |
| Where an epoch's output is published from | The present owners; the epoch's | The epoch's, since they have its early copies. The history keeps only the table before the last move. An older epoch is published from the store, which costs only time. |
| The leader's own node | One restart; a handover | See below. |

A guest is known by its seat, and not by its process. Without that, an answer from a deployment that had just been stopped could pass for the readiness of the next one on that node.

## Handing the leadership over

The first version restarted the attempt when its leader's node was drained. That was safe and needed no code. But the controller also moves leaders to even out load, and a rolling restart reaches each pipeline's leader at least once.

The leader's state between two barriers turned out to be small: the seats, the attempt's terms, and when the open epoch began. The rest is in the history, or the nodes can say it again.

- The baton goes through the manifest, and not in a message. Taking it is then a write that only one leader can win, so two can never send different barriers for one epoch.
- The new leader ends the open epoch at once. That spares it from learning whether the epoch has had input, or whether an input waits for its end.
- Nodes repeat only that they are drained or have failed, and offer their logs as they do after an attempt.
- It does not know which followed files the attempt began with. So it checks all files for double reading, and a leader whose last commit would fail that stricter check restarts instead. Trusting the files of the last commit could have let one be read twice.

## What went wrong on the way

- A pending epoch could not become a gap while its attempt ran, since the attempt would have failed first. That stopped being true once a node could leave with logs. It would have waited for an hour.
- Heirs that were chosen before a move and written after it would have put the old owners back. The entry is now dropped unless its owners are the history's.
- After a handover, the controller appointed the lightest node. The fault harness then showed a pipeline of one task that depended on two nodes. The old leader now names its successor as it resigns.
- A leader that was handing over waited for its output to be published, while a sink that takes batches waited for more epochs. Barriers stood still for the whole interval.
- The meter of work compared two reports task by task, by position. It now ignores a node whose tasks are changing.

## Testing

`Restlessness` moves one task, one node's tasks or half of all, at random. It gains nothing, and is off unless `-Dreprise.restlessMillis` is set. It is in the product so that the simulation, the fault harness and any test of real nodes can use the same moves.

`TaskMovesTest` has 13 steps, 4 victims and 7 faults, and also loses the message that begins each step. Only the loss of a counted report costs a restart.
Nine guards were then taken out one at a time. The tests missed two, the repeating of a failure to the next leader and the replacing of a share whose stop was lost, so each got a test.

These runs were on a busy machine. Every promise held in each.

| Run | Faults | Moves | Epochs | Gaps, all from killed nodes |
|---|---|---|---|---|
| `faults/run --only 'tasks move'` on a directory, twice | 25 | 131 | 918 | 3 |
| `faults/run --restless 1` on a directory, any fault | 16 | 502 | 1,014 | 1 |
| `faults/run --restless 1 --only 'tasks move\|drain'` on S3 | 6 | 192 | 358 | 0 |
| `faults/kafka/run faults`, restless | Every kind | 90 | 134 | 3 |

Two more rounds on S3 were stopped for lack of time before their last checks, and had reported nothing by then.

Three nodes of 0.6.0 were also rolled to this release under a small live load, and rolled again at level 7. The first roll restarted the pipeline three times and the second never, with no gap in either.
A node that came back was named in a barrier 0.9 to 1.2 s after it had joined. A handover took 0.1 s from one leader's resignation to the next one's first message.
