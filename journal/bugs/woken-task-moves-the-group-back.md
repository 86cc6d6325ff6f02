# A task that woke from a pause could move its consumer group back

**Found by** a tester, a model, in the code. We staged it with the connector and a real broker, but not with a paused node.

**How it showed.** A replaced task can still hear of one commit. It wrote that commit's offsets over those of a successor that had ended, so a job with `start=group` would read records again.

**Cause.** Only a job's last step read the group before writing.

**Fix.** A task now reads it too, and holds back offsets if another has gone further (`OffsetWriter`). It writes its first offsets regardless, since a pipeline may have stepped back.
It also writes the next commit regardless, since only a live task gets one. Never going back would have let a stray high offset stand, and the next job would then skip records.

**What is left** is [a late write](late-write-moves-the-group-back.md). Kafka has no conditional write for a group without members. A task can still move the group back if it is held up at its first commit, or between its read and its write, until its successor has ended. `faults/known/brokers/late-write-moves-the-group-back.sh` shows it, by holding one write in a proxy.
The write is the same bytes whenever it arrives, and a broker refuses it only if the group has members. So only tasks that joined the group could be fenced, and only while one of them is still a member or a write bears its generation. We did not try that.

**Tests.** `KafkaIT.aTaskThatWakesAfterItsSuccessorHasEndedLeavesTheGroupAlone` first failed with "expected: 9L but was: 5L". `OffsetWriterTest` was written with the fix.

**Cost.** One more request for each task and commit, off the task's thread.

**After 0.4.0,** [membership of the group](../kafka-group-membership.md) mended what was left, and tests replaced the cases.
