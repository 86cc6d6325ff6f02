# Each query left a replication slot

**Found by** the independent check of PostgreSQL in 0.5.0, a model.

**How it showed.** Ctrl-C of `reprise sql` left a slot with a random name, which kept the server's log.

**Cause.** Only a job that failed, or was ended in the shell, named its slot, and nothing dropped it.

**Fix.** However a job ends, the command has `Connector.discard` drop the slot and publication that were named for it. A slot that the script named may be another's, so it is only printed.

**Test.** `PostgresIT.aQueryLeavesNoSlot`, which ends its query by a failure. It was not run without the fix. The script covers Ctrl-C.

**What failed on the way.** A temporary slot fell on paper, since it would not outlast a lost connection.

**Cost.** A command that is killed outright still leaves its slot.
