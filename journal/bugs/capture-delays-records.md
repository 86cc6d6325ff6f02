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
Its test came in the second landing: with that taken out, `UploadQueueTest.aCommitIsNotLateWhileItIsNoSlowerThanItsPipelinesQuickest` saw the abort after 1.2 s, where it must come after 2.

**What remains.** One run of `faults/run pressure throttled`, at 15,000 records a second on three cores that were also compiling, missed with 5.1 s against 4. We did not find out why. Through the SDK's own client, an abort only stops feeding the socket.

**Cost.** The bytes of an aborted upload are sent again. A log that the link can't take between two checkpoints waits for a better link, and may become a gap.

## It still showed on a machine that was short of CPU

**How it showed.** Records waited 9 to 12 s in two of five runs on three cores. We had the script's proxy log every request.

**Causes.**

| What the proxy's log showed | Fix |
|---|---|
| The logs that had begun delayed one checkpoint by over 2 s. That earned all three nodes a checkup, whose write of 1 MB then held the narrow link for 13 to 24 s. Both slow runs had those writes, and no other run did. A busy machine only makes the first delay likelier. | A node whose logs have lately been slow writes 32 KB first, and reports an estimate if the megabyte would take over 2 s. |
| An abort can't take back what the network has accepted: 230 KB to 2 MB for each log here. Each new try, after 1 s and 4 s, put that much in again, before the last had drained. | A log is not tried again, for up to 32 s, while the node's own checkpoints show that it would take over 10 s. |
| On a directory, nothing stopped a write that had begun. This had no script. | A log is written 256 KiB at a time, each piece through to the device, and an abort ends it between two. |

**Tests,** each seen to fail first.

- `StoreProbeTest`: "Expecting actual: 1081344L to be less than" 65,536.
- `CongestionTest.anAbortedLogIsNotTriedAgainWhileCheckpointsShowThatItCannotLand`: expected true, but was false.
- `AbortTest.aWriteToADirectoryStopsAndLeavesNothing`: "Expecting code to raise a throwable".

**What failed on the way.** Our first guess was that a busy node leaves its logs uncompressed, and so starts more of them. The log showed only one a node. With the mend of checkups alone, and a build running on the same cores, two runs of five still waited over 7 s.

**Cost.** A log to a directory takes one call for each 256 KiB, and where `O_DIRECT` is refused, one sync too. After an abort, a capture may be listed up to 32 s later. Neither was measured. No real network mount was tried.

## It missed again in landing 3

**How it showed.** The last run of the starred scripts had 7.6 s against a limit of 7.1. In landing 4 we had the proxy log its requests again, and one run of two missed, with 8.1 s.

**Cause.** Nodes tried their logs again a second after the abort, and each try put another 230 to 500 KB in the network's buffers. An abort wiped what the node knew of the link's speed.
So only a node whose checkpoint landed after the abort knew that a try was hopeless. One whose checkpoint had landed just before, beside the log, did not.

**Fix.** `Congestion` keeps the speed of the last upload that landed while the log was running.

**Test.** `CongestionTest.aCheckpointThatLandedBesideTheLogBeforeItsAbortShowsThatToo`, which failed first.

**What remains.** Of eight runs after the fix, on three or four cores, seven were right, and **one missed, with 8.4 s against 8.2.** That run had no log. The four that had one showed no second try,
but 0.7 to 2.3 MB that the proxy had accepted before the abort, which took up to 22 s to drain. A sender can't take that back. So the script stayed as an open case, marked as a race, until [the cap](accepted-logs-delay-records.md).

**Cost.** After an abort, a capture waits up to 32 s more often, unless a later checkpoint shows that the link has recovered.
