# A step back forgot a file that waited

- **Found by** a tester of fixes, a model, in landing 4. The fix of [shorter-daily-file-is-lost](shorter-daily-file-is-lost.md) had left it out.
- **How it showed.** A followed file waited and was deleted, and the pipeline stopped. After a step back or a fork to an earlier epoch, it ran on, and nothing named the file.
- **Cause.** `ReadInFolder` owed the last commit's unread partitions, but a file that waits is no partition.
- **Fix.** It owes the files that wait in the last commit too.
- **Test.** `ReadSinceTest.aFileThatWaitsIsOwed` first failed where the file is deleted. Its other shape checks that one which is still there stops nothing.
