# A parallel sink that skipped a repeated share stopped for good

**Found by** a tester of the clients, a model, in landing 5. It came of [the check of sinks that skip](restored-sink-skips-inherited-epochs.md), and was never released.

**How it showed.** A `ParallelSink` skipped the files that it had. A node was killed between its write and its answer, or the sink threw after a write. The output stopped for good, on an epoch "which it had never been given".

**Cause.** The leader stands in for a node within the same try. It had decided before that try that nobody could have the epoch, so it took the skip for the sign of a restored store.

**Fix.** A skip in a share that came again is judged as it would be in a second try: it is refused only if the store has no note that the sink read the epoch. It says nothing of the sink's habit.
A skip by a share's first call is refused as before, and so is any skip of an epoch that has already been refused.

The test then showed a relative. A sink that checks its epochs' times gets no note, and the leader knew of that only if the check was in `has`. A node's answer now says whether the sink checked before it skipped.

**Tests.** Three of the four runs of `RepeatedShareTest.aParallelSinkMaySkipWhatAFailedCallWrote` failed without the fix. The fourth is a plain second try. `aFailedCallDoesNotExcuseSkippingWhatNoCallRead` holds the other side.

**Cost.** One look at the store after such a skip. The note was at first for the whole epoch, which [lost records after a restore](failed-call-hides-a-restore.md).
