# Quick steps queued a minute of slow records

**Found by** a tester of the core, a model. [The fix for slow records](slow-records-hold-the-epoch.md) had left it.

**How it showed.** With nine quick keyed steps before one of 2 ms, a backlog published nothing for 78 s.

**Causes.** A queue may hold what its task took in the last quarter of a second. A quick task takes at once all that the queues behind it have room for, so queues more than doubled at each step.
The same tester saw that `QueueLimit.sentAt` was never set. So the pauses of a trickle passed for a link's round trips, and each queue then held 4 s of work.

**Fix.** The speed is averaged over as many quarters of a second as the plan has shuffles in a row. That bounds the growth along any chain, and leaves a steady queue as it was. `sentAt` is set again.

**Tests.** Before the fix, `BarrierDelayTest.quickStepsBeforeASlowOneEarnNoLongQueues` found 197 s of work queued, and `QueueLimitTest.thePausesOfATrickleAreNotTakenForASlowLink` 3.7 s.

**Cost.** In a chain of n shuffles, a queue takes about n times as many round trips to grow. That was not measured.
