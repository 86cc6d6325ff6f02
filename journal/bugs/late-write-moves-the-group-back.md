# A late write moved a consumer group back, and the next job read records again

**Found by** the fixer of [woken-task-moves-the-group-back](woken-task-moves-the-group-back.md), a model, as what that fix left. It stayed open in 0.4.0. A fix, 553bb5df, was undone.

**How it showed.** A proxy held a task's write to its group, and the node was killed. The pipeline read on to offset 9 and was stopped. The write then arrived, and a job with `start=group` began before 9.

**Cause.** Kafka has no conditional write for a group without members, and the group was the only record of where the job had ended.

**The attempt.** A job's last step also writes its end to the group `GROUP.reprise-end`, under the next generation. A task stamps its offsets with the generation that it read. `start=group` takes the end if the group's offset is lower
and of an earlier generation. An offset with no stamp was reset or is another program's, and stands. A task that goes back gets the new generation only once a further commit has shown it to be live, so one that starts late can't undo an end either.

**Its tests.** `KafkaIT.aWriteThatArrivesAfterAJobsEndDoesNotMoveTheNextJobsStart` first failed with "expected: 9L but was: 3L". `OffsetWriterTest.onlyATaskThatProvesLiveGoesBackFromAnEnd` was written with the fix.

**Set aside, on paper.**

| Design | Why not |
|---|---|
| Always take the higher of the two groups | After a reset, a job that never reached its end would leave the old end standing, and the next would skip records. |
| Stamp the pipeline's name | It misses a write that arrives after the next job has ended too. |
| Join the group, so that the broker refuses an old member | Each join of an empty group waits 3 s by default, a dead task holds the others up, and a late task can still join. |
| Write in a transaction, behind a fence | Every input would need transactional ids and their ACLs, and a killed node would leave the group's offsets unreadable until they time out. |

**Why it was undone.** A tester of fixes, a model, showed four bugs with it. The first three skip records, which is worse than reading them again.

- Offsets that an operator saved and put back kept their stamp, so the reset passed for a late write. That takes no fault (`restored-offsets-are-overruled`).
- A second job on the group that went back, committed and then crashed again and again never earned the new generation, so the next job began at the old end (`crashing-rerun-leaves-the-old-end`).
- Once an ACL refused the second group, its old end won (`refused-end-leaves-an-old-one`).
- A replaced task's queued commit passed for proof that it was live, so the first bug still showed (`queued-commit-undoes-the-end`).

**After 0.4.0,** [membership of the group](../kafka-group-membership.md) mended what was left, and tests replaced the cases.
