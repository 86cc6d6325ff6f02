# A young file that was renamed between two tasks' barriers was read twice

The model of a followed folder found it while [the ledger](renamed-file-doubles.md) was written. It had no script.

**Cause.** The task of the old name had passed the barrier or lost its mount, and that of the new name had never listed the old. Neither could know.

**Fix.** The leader compares the snapshots before it commits (`RenamedFiles`), and fails the attempt. The next one knows every committed position, and reads the file once or stops. Equal files that were listed
side by side are copies, so each position notes a bit for each name that could be its twin.

**Designs set aside.** Opening a new name only after a barrier adds an epoch to every file's latency. Comparing ETags misses a copy of an object that was uploaded in parts. A leader that asks S3 whether the old name
is still there would hold commits for an input's server.

**What is left.** On S3 a rename is a copy and then a deletion. [A barrier now waits for that](s3-rename-across-a-commit.md).
The bits also collide: among n objects of one length, the leader misses a rename about n times in 32.

**Tests.** `FollowedFolderTest.aYoungFileThatIsRenamedBetweenTwoTasksBarriersIsReadOnce`, on a directory and a bucket. Before the fix: `Expecting code to raise a throwable`. `FollowedFolderModelTest` no longer avoids the case,
but its 60 seeds passed before the fix too. Those tests call the check as the leader does. No test stages the race on a cluster.

**Cost.** The leader parses each followed file's position once an epoch. Not measured.
