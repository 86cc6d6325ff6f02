# A stop at an archive named too few bytes as read

**Found by** a tester, a model, with `stop-at-an-archive-names-too-few-bytes.sh`.

**How it showed.** Under `repeats=rotated`, a task that was behind read on in a log that was rotated and then compressed, and the pipeline was stopped and resumed. The stop said that 500 bytes of the archive had been read, when 8,158 were published. Its advice gave 5,566 lines for 4,003, and its `lost=` led to a second stop. 0.7.0 names no number.

**Cause.** `FolderWatch` told `LogArchives` of the files that had left, and of those that were open under an input's name, but not of the open partitions of rotated logs. So the archive was compared with the log as it stood at its rotation. The regular check had the same gap. It showed if a bad entry in the folder, such as a broken link, kept the partition waiting.

**Fix.** Both now get those partitions too, and the furthest reading of a log counts, as before.

**Test.** `RotatedLogTest.soIsThatOfOneThatWasBeingReadOnAfterItsRotation` follows the advice to exact output. All four of its cases failed without the fix.

**Cost.** One more reading for each open rotated log in each listing, which was not timed. The pipeline still stops there, as the known issues say.
