# A flush that was cut short left its runs in the store

**Found by** `WarmRunsTest.aTaskThatLeavesDeletesTheRunsThatNoSnapshotNamed`, which failed in a whole run of the tests.

**How it showed.** After a task had closed, the store still had runs that no snapshot named. If the task had moved, they would have stayed until its attempt was over.

**Cause.** A merge that is cut short deletes what it has written, but a flush of several runs did not. We found that by reading, and did not stage the race.

**Fix.** A flush abandons its runs as a merge does.
