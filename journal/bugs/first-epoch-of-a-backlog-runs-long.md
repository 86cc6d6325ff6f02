# A backlog's first epoch ran long, and a source's lookups were slow

**Found by** the fixer and a tester of [slow records](slow-records-hold-the-epoch.md), both models.

| How it showed | Cause | Fix | Test, seen to fail first |
|---|---|---|---|
| With records of 1 ms, a bounded job's first output took 20.8 s. A live input's took 8.3 s. | The first reads are whole, so the barrier at 15 s waited behind 4 s of records. | A backlog's first epoch ends after 5 s of work, as a live input's does. | `EpochLengthTest.aBacklogsFirstEpochLeavesTimeForAQueueWhoseSpeedIsNotYetKnown` |
| 8,000 lookups of 300 ms in a source took 46.0 s, and 38.5 s on 0.5.0. | A read had a little over three rounds of 64 calls, and took as long as four. | Reads have whole rounds. | `SlowRecordsTest.aReadFillsItsLastRoundOfLookups` |

After the fixes, that first output took 8.8 s, and the lookups 38.8 s.

**Cost.** A bounded job that takes over 5 s may have one more epoch.

**What remains.** A round is taken to have the default 64 calls, so another `concurrency` can still lose up to a quarter. And 2,000 lookups of 1 s took 43 s, against 32 s on 0.5.0, since the first read was swamped and the next attempt began with 16 records. Their first output came after 6 s, against 32 s.
