# An overdue timer makes windows depend on the speed of reading

**Open.** Its case is in `faults/known/time-fixes`.

**Found by** a tester of the core, a model, in landing 4. Release 0.3.0 has it too.

**How it shows.** On one ordered file at parallelism 1, a process sets timers for times that its watermark has passed, and a window counts their results. How many are left out as late depends on the speed of reading.

**Cause.** Such a result has the timer's time. The window judges it by the last watermark that it was sent, and not by the one that the process had.

**What was considered.** No code was tried, for lack of time.

- The process could send its watermark before it fires an overdue timer. That is not enough for a timer that another timer sets, since both may fire in one slice, and a trial would have to do the same. Every such result whose window has ended would then be late.
- The result could take a time just after the watermark, and never be late. That changes what a task does, so it needs a rule, and moves results to other windows.

Code can avoid it by setting no timer earlier than `state.time()`.
