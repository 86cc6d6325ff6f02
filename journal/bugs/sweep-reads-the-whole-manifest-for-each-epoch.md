# A sweep read the whole list of runs for each expired epoch

**Found by** a study of large state, by a model.

**How it showed.** With 10 TB of runs, each expired epoch cost the leader 94 MB of reads and 2.1 CPU seconds. That begins only when captures first expire, after 72 hours.

**Cause.** `Collector` asked for each released epoch's whole snapshots, and each of those went back to the last whole commit.

**Fix.** It takes released epochs in unbroken stretches, and asks the manifest what left the snapshots along each. A large commit records that itself. For any other, the lists are read once and each commit is applied to them.

**Test.** `CollectorTest`, which checks that a sweep moves under a twentieth of a whole commit, and has a seeded model of what must stay.

**What remains.** A stretch that follows a held or captured epoch reads that epoch's lists once for each sweep. So do the runs that an ended attempt left, and a purge. A sweep still lists the objects of the first and the last thousand epochs.
