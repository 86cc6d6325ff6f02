# A table's rows and then its changes

## The problem

A source must be able to go on from any committed cursor. PostgreSQL's exported snapshot dies with its connection, so a reader that fails halfway through a table can't have it again.

| Option | Verdict |
|---|---|
| Start the snapshot again | It repeats rows that have committed, which breaks every sum. |
| Copy the snapshot to the store first | A source has no store, and a failure would still lose the whole copy. |
| Read chunks between markers in the log, and merge them | It holds a chunk in memory, and a commit can be in the log before any snapshot sees it. |
| Read on by key in a new snapshot, and remember each snapshot's transaction ids | Chosen. The cursor grows by one short entry for each failure. |

Only the last was built. The log is read from before the first snapshot, and a change counts unless the snapshot in which its key was read had its transaction. Keys need comparing only for transactions that
one snapshot has and another lacks. The database does that, since only it knows the collation.

Two holes were closed by reasoning, and no test stages either:

- A commit just before the slot's start may not be visible yet. So the first snapshot waits for every transaction that was open after the slot was made.
- A snapshot sees asynchronous commits, whose ids a crash could give out again. So a durable message follows each snapshot. Its position also says when the snapshots can be forgotten.

The slot is made by the first attempt, and not at submit, where a refusal would leave it holding the log.

## What the log leaves out

A model that tested the connector got wrong rows, with no error, after a table was swapped, rewritten by `ALTER TYPE … USING`, or had a column renamed or a partition truncated. So the cursor now has the table's id, file and columns,
which are compared with the catalog twice a second and with each description in the log. Partitioned tables are refused, since nothing says which rows an attached partition brought.

It also asked what happens if a server is put back from a copy, with its slot, and then writes past the cursor. A comparison of positions can't see that. So the stream starts where the slot is. If that is before the last transaction that was read,
it must come again with the same place and time, and no other may change the table between it and the cursor. The tests stage both with altered cursors, and not with a real copy.
The first version still started at the cursor, and so would have refused a sound server. Its tests passed only because their cursors were inside transactions.

That left a copy from before the snapshot unnoticed, since no commit had been read yet. The message after each snapshot now has random content, and is a landmark just as a commit is. The cursor keeps the later of the two.

| Way to check the landmark | Verdict |
|---|---|
| In the stream that gives changes, as before | A transaction between the snapshot and its message is given before the message comes, so a restored server could give wrong changes first. Each snapshot would also need its own landmark. |
| `pg_logical_slot_peek_binary_changes` | The server is silent until it has decoded everything, so no timeout tells a long log from a lost connection. |
| A stream of its own, before each snapshot and each stream of changes | Chosen. A reconnection decodes the unconfirmed log twice. Streaming messages needs PostgreSQL 14. |

The tests now put a real server back from a copy of its disk, with the reader halfway through the rows, at their end, and in the log. A `TRUNCATE` where none was read is refused too, like any other change.

## Not done

- It has not been timed, alone or beside Flink CDC.
- One task reads the rows. Ranges of keys could each be a partition with its own snapshots, if the coordinator joined their lists.
- A barrier may split a transaction.
- `cancel` does not drop the slot, since a fork may carry on from it. It prints the statement that does.
- Each table has its own slot, so the server decodes its log once for each.
