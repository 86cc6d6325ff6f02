# Tombstones kept a partition awake

Script: `field/tombstones-keep-a-partition-awake.sh`.

**Found by** the independent check of use in the field, a model.

**How it showed.** No window closed during a purge.

**Cause.** A script gives a tombstone the time 0, which the source counted as a time.

**Fix.** For a script, `SourceTask` does not count the time 0 as a sign of life. Idleness is recorded, so replay needs no new rule, and running scripts get the fix.

**Test.** `SqlIT.tombstonesKeepNoPartitionAwake` in faults/kafka.

**What failed on the way.** A special value for no time was considered. Nodes of 0.5.0 would have failed at it during a roll.

**Cost.** A partition whose rows all have the first millisecond of 1970 falls idle too.
