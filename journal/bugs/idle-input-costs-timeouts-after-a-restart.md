# An idle input cost another its timeouts after a restart

**Found** as [the same loss beside an ended input](ordered-input-loses-its-timeouts.md) was mended.

**How it showed.** One ordered partition was united with an input whose only file was idle. After `stop` and `resume`, its backlog gave few of its 200 timeouts.

**Cause.** A partition that was idle has 5 s after a restart to show news. Its task said meanwhile that it was awake, so the other input's records counted as merged, and were not paced.

**Fix.** From feature level 8, such a task says nothing, and keeps its barrier back, until it has news or is idle again. Records that need their stamps already wait for first words. `IdleAtRestart` keeps this to tasks that reach such an operator, of whose partitions at most one was awake. A task that can't read, and so can't use its grace up, speaks after 10 s.

| Rejected | Why |
|---|---|
| Fall idle after one read, as after a move | It has no wait, but a record that comes within those 5 s would now be late. |
| Say only a watermark, and let the barrier pass | Word of idleness then belongs to the next epoch, so this one's records still count as merged. |

**Tests.** All four cases of `RestartedStampsModelTest.norBesideAPartitionThatWasIdle` fail without it, and both of `IdleAtRestartTest`, which also runs trials.

**Cost.** Such a pipeline's first commit after a restart or an upgrade comes up to 5 s later, or after `idle` if that is shorter. An idle partition that shares its task with the awake one still counts as merged with it during its grace, as it does when both were idle and one wakes.

**Left open with clock timers.** A tester showed that the wait made a heartbeat 5.2 s late after a plain upgrade, so that a clock timer gave a false alarm. Holding the timers back is not enough, since one that is due fires before its key's next record. So a pipeline with any clock timer does not wait, and keeps this bug as 0.7.0 has it. `recordsWaitForItOnlyWhereNoClockTimerCanRing` failed without that.
