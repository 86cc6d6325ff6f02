# A restore left a lost history's rows in a table

**Found by** the independent check in `records/`, a model.

**How it showed.** After `restore --republish`, 500 paid orders stayed in a table of unpaid ones. The restored pipeline read their payments first, and so never wrote or deleted those keys. A step back had the same flaw.

**Cause.** Republishing overwrites only the keys that the new run writes. Nothing knew what the others had been.

**Fix.** A node makes the place equal to what it was after the epoch from which the pipeline goes on (`KeyedPlace`). It reads the place through `ReadableSink`, and publishes the difference under a publisher of its own. What was there comes from a copy in the backup, from the captured output, or from both. If another writer may have changed the place, or the earlier rows are unknown, the command asks.

**Test.** `RewindIT` has restores, step backs and a fork on PostgreSQL, Kafka and Iceberg, and `TableDifferenceTest` the comparison. They were written with the fix; the script showed the failure.

**What failed on the way.** Four designs were dropped on paper. Writing the result again from state needs every operator to be able to, and Java code can't. A log of old rows in PostgreSQL grows with every update, for as long as any backup is kept. A compacted topic has lost its own earlier values. The captures alone cover only a young pipeline. In the first run, the proxy around each sink hid the new interface.

**Cost.** A backup reads and stores each such place, and a topic that is not compacted is stored whole. A rewind reads the place twice, and a step back stops the pipeline for the second read. PostgreSQL's checksum of rows is now kept for every table with a key. None of that was timed. With no backup from a running cluster, and captures that have expired, the earlier rows are unknown.

## What a tester of the fix found

A new tester, a model, found nine ways in which the first version damaged a table, most of them in a plain step back. They had three causes.

| Cause | It showed with | Rule now |
|---|---|---|
| Captured output was taken for the table's past, whatever had changed since. | A renamed output or column, two outputs of one table, rows that were set aside, a place that a rewind had filled, and a return to an earlier place | Each epoch must have gone to that very place, from one output, with the same columns (`PublishedValues`). Otherwise the past is unknown. A step back touches only the keys that its undone epochs wrote, if their output is there and the table keeps keys as they are spelt. |
| Keys and writers were misjudged. | Two spellings of a key in a large table, and another pipeline's at-least-once messages | If a table may respell keys, the captured output is written again in its order. A message outside a transaction counts as another writer's. |
| Nothing fenced a rewind. | A paused node | All of a pipeline's rewinds are epochs of one publisher, and the node checks that the pipeline has not gone on, before and after the sink reads the rows. |

A node that stalls after that last check can still commit late, if the operator resumes without repeating the command. A rewind also leaves a mark now, which a restore and a later fork look for, and a repair takes it for the pipeline's own writing. Only the tester's scripts have run those, and the fence.

The same tester found that rows were taken back though their input had gone. `RereadCheck` now looks first at Kafka's offsets, slots and followed files.

A second tester, a model, found three more, which only its scripts show. A step back left out rows that a cascade had deleted, PostgreSQL set a rewind's own rows aside, and Iceberg could not prove that it still had an old rewind. All are mended.
It also found that one node's fast clock failed the next rewind, which now takes a later epoch if its own was skipped.
