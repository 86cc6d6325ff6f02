# A restore left a lost history's rows in a table

**Found by** the independent check in `records/`, a model.

**How it showed.** After `restore --republish`, 500 paid orders stayed in a table of unpaid ones. The restored pipeline read their payments first, and so never wrote or deleted those keys. A step back had the same flaw.

**Cause.** Republishing overwrites only the keys that the new run writes. Nothing knew what the others had been.

**Fix.** A node makes the place equal to what it was after the epoch from which the pipeline goes on (`KeyedPlace`). It reads the place through `ReadableSink`, and publishes the difference under a publisher of its own. What was there comes from a copy in the backup, from the captured output, or from both. If another writer may have changed the place, or the earlier rows are unknown, the command asks.

**Test.** `RewindIT` has restores, step backs and a fork on PostgreSQL, Kafka and Iceberg, and `TableDifferenceTest` the comparison. They were written with the fix; the script showed the failure.

**What failed on the way.** Four designs were dropped on paper. Writing the result again from state needs every operator to be able to, and Java code can't. A log of old rows in PostgreSQL grows with every update, for as long as any backup is kept. A compacted topic has lost its own earlier values. The captures alone cover only a young pipeline. In the first run, the proxy around each sink hid the new interface.

**Cost.** A backup reads and stores each such place, and a topic that is not compacted is stored whole. A rewind reads the place twice, and a step back stops the pipeline for the second read. PostgreSQL's checksum of rows is now kept for every table with a key. None of that was timed. With no backup from a running cluster, and captures that have expired, the earlier rows are unknown.
