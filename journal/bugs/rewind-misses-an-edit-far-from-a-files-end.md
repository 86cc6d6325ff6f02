# A rewind missed an edit far from a file's end

**Found by** the model that [first made the check](rewind-misses-four-kinds-of-lost-input.md), which named it as left.

**How it showed.** An input file was edited before its last 256 bytes. Going back deleted its rows, and could not make them again.

**Cause.** The check compared the file with the plan, which has only its end. For a followed file with the same id it compared the same bytes, and for a rotated log none.

**Fix.** The last commit's cursors have a checksum of all that was read, in plain and in compressed files. If a file has been changed since the epoch, a node compares those of the pipeline and its relatives (`OverwrittenFiles`). A file that no checksum covers counts as lost if it has been written since: Parquet, a member of a range, or a file that only a lost history read. A followed file is read again unless it has the time that was noted.
The check is made again once the rewind is staged. A file that goes after that is like any unread input that goes, and stops the pipeline.

**What failed on the way.** At first a checksum counted only if it reached the planned end, so a step back was refused for a half-read file that had only grown. A tester, a model, found that. What was read is enough, unless the store has lost a history that may have read further (`OverwrittenFilesTest`). A member of a range that has grown is still refused.

**Tests.** `RewindIT.noRowIsTakenBackWhoseFileWasEditedFarFromItsEnd`, and `ReadByAnotherTest.aFileThatWasEditedInPlaceFarFromItsEndIsMissing`. Nothing tests the second check.

**Cost.** Files that were touched are read twice more, which was not timed. A Parquet file that was put back from a copy must be named in `lost=`. An edit that keeps the time of writing is seen only in a bounded file that has a checksum.
