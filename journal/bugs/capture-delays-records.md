# Uploads of logs that had begun delayed records

This also covers `logs-delay-records`.

**Found by** the independent check of the promises (`promises/`), a model. [The journal](../late-captures.md) had called it the weak point that remained (`known/`).

**How it showed.** The link to the store narrowed, and still had room for state and output. With 2 s epochs, a record waited 3 s unrecorded, and 12 to 28 s recorded.

**Cause.** `UploadQueue` only kept logs from starting. Those that had begun shared the link with every later checkpoint.

**Fix.** While there are logs to send, the queue looks ten times a second for a checkpoint or a commit that has taken half an epoch. It then aborts the logs that have run for over a second, and queues
them again. `Abort` reaches the store's socket, whose closing drops what is unsent. Logs then wait for 1 s, 4 s, 16 s and 32 s at each further abort, and start again one at a time.

**Tests.** `UploadQueueTest.aCaptureThatHasBegunGivesWayToALateCheckpointAndLandsLater` and `S3FaultsTest.aLargeWriteThatTheServerDoesNotReadEndsWhenItIsAborted`, written with the fix, whose classes they need.

**What failed on the way.** Pausing an upload was dropped on paper, since megabytes in the kernel's buffer would still be sent.
Our first version lost two captures in `faults/run`: the SDK threw an unchecked exception for a body that was aborted, which the queue took for a bug.
A tester of the fixes, a model, found that on a distant store a pipeline with 1 s epochs was always late, and so starved its neighbours' captures (`neighbour-aborts-every-log`). Lateness now counts from the attempt's quickest commit.

**What remains.** One run of `faults/run pressure throttled`, at 15,000 records a second on three cores that were also compiling, missed with 5.1 s against 4. We did not find out why. A write to a directory can't be aborted. Through the SDK's own client, an abort only stops feeding the socket.

**Cost.** The bytes of an aborted upload are sent again. A log that the link can't take between two checkpoints waits for a better link, and may become a gap.
