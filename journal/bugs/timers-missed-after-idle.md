# Idleness made timers miss, and records late

Scripts: `operators/timers-missed-after-idle`, `operators/idle-operator-loses-its-windows`, `operators/slow-task-stays-idle`, `operators/slow-consumer-ends-the-grace` and `timers/slow-listing-outlasts-the-grace`.

**Found by** the independent checks of operators and of timers, both models.

**How it showed.** After a quiet minute, alerts that a backlog gives were missing, or records that were on time were dropped as late.

| Cause | Fix |
|---|---|
| During the 5 s of grace, tasks with no partition held the watermark, so the records of the only partition were not paced. | Those records wait until another channel wakes or the grace is over. Only a `process` that can tell the time waits. |
| A task said that it was idle while it held a window or a timer, and its consumer passed the result. | An idle task says up to which time it owes nothing, and its consumers go no further. The limit passes through idle operators. With a clock timer, a task is not idle. |
| A task said that it had woken only after it had handled the batch. | It says so first. The tasks of a keyed operator also count as idle only when all of them are. |
| The grace was timed by when the consumer took a batch. A channel that woke behind its barrier was not noticed. | It is timed by arrivals, and a batch that is held for the next epoch wakes its channel. |
| A quiet file was judged by a listing up to 10 s old, and listings paused for 30 times as long as they took. | The pause is at most 2 s, and evidence older than 3 s does not count. |

**A bug of the fix** (`held-records-cost-the-next-grace`, found by a tester of the fixes, a model). With an `idle` under 5 s, a channel's word that it was idle again waited behind its records. So the next channel to wake started no grace, and a record that was on time was late. That word now ends the wait. `InboxTest.recordsThatWaitedCostTheNextWakingNoGrace` shows it.

**Test.** Two tests of `IdlenessTest` fail on 0.3.0: `aTimerThatIsDueFiresBeforeTheRecordsOfAFileThatWakes` and `anIdleOperatorsOpenWindowIsNotPassedAndHoldsNothingEarlierBack`. `InboxTest` and `WatermarksTest` have the grace and the limits, with a clock of their own. The listing has only its script.

**What was set aside.** Keeping a task with any timer awake at its own watermark would stall a join for a timer that is a month away. Moving an idle task's watermark on with its consumer's would keep the join going, but would fire that task's timers early, and make its own records late for its other outputs.

**Cost.** At a parallelism above 1, the records of a lone partition that wakes reach such a `process` up to 5 s later, and so does a barrier behind them. An operator behind an idle one waits at that one's first open window or timer, where it used to go on and drop the result. A slow folder is listed more often. None was measured.
