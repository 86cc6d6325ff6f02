# A pipeline that was stuck at a barrier kept its neighbours' logs from the store

**Found.** The independent check of moves and uploads, a model, found it with `blocked-pipeline-keeps-its-neighbours-logs-from-the-store.sh`.

**Cause.** Logs give way to a commit that may be waiting for the link, and the schedule believed that of a commit for as long as it lasted. After one stall of the store, a blocked pipeline so stopped all logs for good. It also kept the budget from growing, and a pause from ending.

**Fix.** A commit counts only until it has waited twice as long as makes it late since any of the node's writes was slow. It counts again as soon as one is.
Counting it only while this node has writes for it would have been simpler, but other nodes' state and the leader's change share the link.

**Test.** Three of the four cases of `UploadScheduleTest.aNeighbourThatIsStuckAtABarrierDoesNotKeepLogsFromTheStore` failed without the fix.

**Cost.** If another node's state takes far longer than this one's, logs go again before the commit, until they turn slow.
