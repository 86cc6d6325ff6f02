# Inputs in order, and a source's coordinator

## The problem

In a trial, 6,077 scans were published without their customer, because one input could not wait for another. A database's log must likewise wait for its snapshot, which other tasks read.

## Options

None but the last was built, so there are no figures for the others.

| Design | Why not |
|---|---|
| A coordinator on the leader, as Flink's enumerator is | It needs the connector's code and blocking calls there, new messages, and a new entry in the manifest. |
| One source that switches, as Flink's hybrid source does | Both halves must share a format, and it does not load a table. |
| A waiting input counts as idle | Its tasks wake at different moments, and a third input can take the watermark to the present meanwhile. Both make records late. |
| **Each barrier carries what the last commit says of the inputs** | Chosen. |

The leader only copies from committed snapshots, so a rollback can undo no decision. The coordinator runs in the first task, and its state commits in that task's snapshot.
A handover takes two barriers, which could be a minute. So a task asks for them, and the leader ends those epochs after 250 ms. A test with epochs of an hour makes three handovers in about 6 s, with its start-up.

An input that `continues` another takes that one's committed watermark, as a logged cause. So windows close during the history, and `try` sees the same watermarks.
The limit on a source's lead would have waited for ever for an input that is itself waiting, so with an order it waits only briefly.

The simulation checks at every barrier that the state which it carries has committed, and is the last.

## Left to try

`status` does not say that an input is waiting for another.
