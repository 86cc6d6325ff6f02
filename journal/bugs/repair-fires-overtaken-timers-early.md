# A repair fired timers early in an operator that it did not change

- **Found by** the independent check of the promises, a model, which also traced the first cause.
- **How it showed.** `repair` with a parameter that only relabelled one operator also corrected two lines of another. Production had a backlog of timers, and a timer that was set for a time already past got an earlier clock.
- **Causes.**
  - Before records overtake due timers, production visits their keys once. A trial played that visit from the log, and its driver then visited again any key that was still due. A key stays due when its timer writes state that has expired already. The extra event marked the task as changed, and a changed task fires its past timers at once.
  - Only the end of a step asked whether the due timers were production's own. The end of an epoch, and a signal with no place in the log, fired them regardless. So did any difference in the watermark, though it made no other timer due.
- **Fix.** `LastVisit` leaves out the keys that have just been visited. `KeyedRun.settle` itself now leaves timers to the log while the task is unchanged and its first due timer was due in production too.
- **What else was tried.** Skipping every visit before records that equal production's also mended the tester's store. But with a higher watermark, a record would then overtake a timer of its own key. About 30 random runs on one worker, with restarts and backlogs, never showed the bug. The second cause was found by reading, and was at first wrongly taken for the one that the tester had met.
- **Test.** `TimerBacklogTest` has a case for each cause, and the old code fails both. The tester's store of 117,597 events is now identical under a parameter that nothing reads.
- **Cost.** The keys of each visit are copied, and a step with timers due looks up the first of them. Neither was timed.
- **Left.** A task is changed or not as a whole. Once a fix changes one key's state, the past timers of the task's other keys fire at once too. A real run could do that, but their lines get corrections that the fix does not need. Keeping the set of changed keys would avoid those.
