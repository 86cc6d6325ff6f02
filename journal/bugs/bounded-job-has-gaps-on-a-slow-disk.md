# A bounded job has gaps on a slow disk

**Found by** a tester of earlier fixes, a model, with `bounded-job-on-a-slow-disk.sh`.

**How it showed.** With a directory store that wrote 30 MB/s, two of a job's three epochs were gaps, though the manual said that a bounded job has none. Its output was right.

**Cause.** `captures` says that the node ran out of room for logs. The rest is from reading the code. A node whose store is on its own disk keeps waiting logs only in memory. Bounded input lets them share the store with output, but a task never waits for the recorder, so nothing else slows the job.

**Still open.** No fix was tried. One would have bounded input wait for room, which changes the rule that a task never waits for the recorder, and there was no time to test that against a full or absent store. The manual now points to the known issue, which is no fix.

**Test.** `faults/known/links/bounded-job-has-gaps-on-a-slow-disk.sh`. The tester's script limited bandwidth with a library in C, and its control was never run. This one delays each flush with `strace`. In one run of each, one of its two epochs was a gap, and its control had none. It is marked as a race, since that depends on the machine's speed.
