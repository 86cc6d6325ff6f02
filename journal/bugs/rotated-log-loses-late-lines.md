# A rotated log lost its late lines

**Found by** the independent check of `admitted/`, by a model.

**How it showed.** A writer added a line to a log after its rotation. `status` named the file, and the line was never read.

**Cause.** A file was known only by its name.

**Fix.** Under `repeats=rotated` the log is [followed by its inode](../declared-feeds.md).

**Test.** `FeedModelTest.logsThatAreRotated` and `RotatedLogTest`.
