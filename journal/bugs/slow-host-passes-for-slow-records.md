# A slow host passed for slow records

**Found by** a model, in [the runs on 64 machines](../where-the-time-went-in-0.7.0.md), where it happened five times.

**How it showed.** A node whose host took most of its time reported that its records had proved slow. The pipeline restarted, and held every queue short for 36 epochs. Three such restarts each handled a second's work in about 50 s.

**Cause.** `Swamping` timed a task's records by the wall clock.

**Fix.** It times them by `OwnTime`, which has three parts:

- The processor time that a busy core gets. That is the process's, divided among the cores that have a task, so sharing a core with the node's other tasks still counts.
- The time for which the task's code blocks, as sampled four times a second. A thread in native code counts as blocked.
- Its waits for a consumer's credit, times the share of that consumer's time which is its own. Consumers tell their senders when that share changes by half.

**What we rejected.** The task's own processor time would let sixteen tasks on two cores each queue a minute of work. Leaving out all waits for credit would miss a long queue before a slow step, whose own queue is short. Counting them all would blame every task that feeds a slow host.

**What failed on the way.** The first version could send a negative share, when a host stopped a task between reading the clock and telling its meter. The receiver hung up on that. A benchmark with slow spells restarted once in six runs, which we put down to this, though its logs were not kept.

**Tests.** `BacklogAndBarrierTest.quickRecordsOnASlowHostAreNotReported` failed both ways before the fix. `soIsALongQueueBeforeTheStepWhoseRecordsAreSlow` guards the third part.

**Cost.** A frame of a few bytes to each sending node when a task's load changes. Below feature level 8 none is sent, so a task that waits for a slow host's credit can still be called swamped.
