# Timers between a backlog's records held the epoch

**Found by** a model that was trying to mend [one key's timers](one-keys-timers-hold-the-epoch.md).

**How it showed.** Each of 500 records came 50 ticks of 1 ms after the last. One epoch took them all, in over 30 s.

**Cause.** `Swamping` judged a task by its events, of which each timer is one, and did not look at all while a slice of timers fired. So the queue seemed to be quick, or empty.

**Fix.** It goes by records alone, and once a barrier is on its way, they stay in hand while timers fire. The epoch then runs again with short queues.

**Test.** `BacklogAndBarrierTest.soAreQuickRecordsThatEachWaitForSlowTimers` failed before the fix, with and without a window behind the timers.

**Cost.** Such a pipeline restarts once, as one with slow records does. A single record that waits for thousands of timers still holds its epoch.
