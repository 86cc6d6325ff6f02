# Lines that came with a bad one were lost if their file was deleted

Script: `lines-at-a-failure-vanish.sh`. A model found it while it tested the ledger's fixes. Release 0.3.0 has it too.

**How it showed.** A followed file was caught up at a commit, and grew by good lines and a bad one. The pipeline failed at it. Once the file was deleted, the pipeline went on as if it had been read to its end.

**Cause.** A note of what was read is written at the task's next step, and each attempt threw before that.

**Fix.** A task that fails at a read first writes its notes. That of the failing file has the place before the read, so the file is owed, and its bad line may still be mended.

**Test.** `FramedFilesTest.linesThatCameWithABadOneAreOwedAndMayBeMended`. Before the fix: `Expecting code to raise a throwable`.

**Cost.** Such a failure waits for one write to the store. Not measured.
