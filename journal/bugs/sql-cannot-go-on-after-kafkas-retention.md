# SQL dropped auto.offset.reset

Script: `streams/sql-cannot-go-on-after-kafkas-retention.sh`.

**Found by** the tester of SQL's streams, a model.

**How it showed.** A script that asked for `earliest` stopped when retention had deleted records.

**Cause.** `KafkaTables` passed the option on only with `group-offsets`. There, a group with no offsets was refused in spite of it.

**Fix.** `earliest` is always passed on, and lets a new group start at the beginning.

**Test.** `MessagesTest.anInputMayGoOnAfterRetention`, and `SqlIT` in faults/kafka for the new group.

**What failed on the way.** Nothing.

**Cost.** None.
