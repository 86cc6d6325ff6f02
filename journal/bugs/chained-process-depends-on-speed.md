# A process behind another depended on the speed of reading

**Found by** `SameResultsTest`, and by comparing `repair` with real runs. There is no script.

**How it showed.** On one ordered file at parallelism 1, the second of two `process` operators gave different lines from run to run, if the first had timers and the input a lag, or if the first had `expireAfter`.

**Cause.** The second works out each record's watermark from its time. With a lag, a timer's result is just after the watermark and a record's is the lag ahead of it, so the times looked out of order, and batches were taken whole. And the first did not wait for its sweeps, which held back the watermark that it emitted.

**Fix.** An operator whose results mix the two sends its output whenever its watermark rises, and fires one timer to a cause. One that feeds a `process` waits for its sweeps. Both are choices of causes, so old captures replay as they were.

**Test.** `SameResultsTest` failed on all three of its chained seeds before, and passed with `-Dseeds=120` after.

**A bug of the fix for the end of input.** After a restart, a source task with no partition said the operator's last watermark just before its end. A batch that came between the two was not paced. It showed in 2 of about 300 real runs, and a tester of the fixes, a model, showed it with `restart-of-a-bounded-job-misses-timers`. Such a task now says only its end, which `aSourceTaskWithNoPartitionHasNoLastWatermarkToSay` checks.

**Cost.** Such an operator sends a batch for each new time, and records a cause for each timer. Not measured.
