# A clock timer between two waiting records was told an older watermark

**Found by** the second tester of the core, a model, through the check of promises. The first landing's fix of clock timers caused it.

**How it showed.** With `inTimeOrder`, a clock timer had the time 15,000 and the watermark 1,000.

**Cause.** It fired inside the event of an event-time timer, whose functions are told that timer's time as the watermark.

**Fix.** A clock timer is told the task's watermark wherever it fires. That is part of the rule `CLOCK_TIMERS`, which no release has.

**Test.** `ClockTimerTimeTest` expected a difference of 1, and got 14,000.

**Cost.** None is expected. Not measured.
