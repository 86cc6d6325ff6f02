# A log was lost while the last of its name was being finished

**Found by** a tester, a model, that was asked to break [the reading of logs that have gone](log-deleted-with-unseen-lines.md). That change caused it, so no release had it.

**How it showed.** A log with a backlog was compressed, and was read on. The next log of its name was meanwhile deleted, truncated, or rotated and then deleted. Its lines were lost, and `status` had no problem. Release 0.7.0 stopped at the first log.
The tester also moved a folder to another disk while its log had a backlog. Once the copy grew, it waited for an answer, which 0.7.0 did not need.

**Cause.** A file can't be opened while a log that has gone keeps its name, and only files that were opened were owed. The task remembered one inode, and its next attempt knew nothing. A moved log counted as gone, so its copy was judged only after the backlog.

**Fix.** `NextLogs` notes such a file with its length and its end, in the ledger and in the notes between commits. It is owed under the partition that it would have as a rotated log. So if it is rotated, it is read at once, and if it is deleted or cut, the input stops until `lost=` names it.
A log no longer counts as gone if the file under its name has all of its bytes.

**What was not tried.** The log that has gone could have a partition of its own, so that the next is read at once and need not stop anything. That changes the order of lines, and how archives are found after a restart.

**Tests.** `LeavingLogTest.thatStopLastsUntilItsLinesAreGivenUp`, `oneThatIsRotatedWhileItWaitsIsRead` and `aLogWithABacklogIsReadOnInItsCopyOnAnotherDisk`.

**Cost.** Two reads of 4 kB for each listing while a file waits, and one read of the ledger for each file as an attempt begins. A moved log with a backlog is compared with its copy once. None of that was timed. If the waiting file is lost while the first log exists only in a descriptor, the stop costs that one's rest too, and names both.
