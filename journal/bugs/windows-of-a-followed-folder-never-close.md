# Windows over a followed folder never close

**Found by** the independent check of scripts, by a model.

**How it showed.** With a new file for each hour, the watermark stayed at the first file's, and nothing was published.

**Cause.** No partition of a script fell idle, as in Flink. But Flink is done with a file once it has read it, and here a file stays a partition.

**Still open,** with [a case](../../faults/known/sql/windows-of-a-followed-folder-never-close.sh). Set `table.exec.source.idle-timeout`.

**What was tried.** For a while such a file fell idle after a minute in plan version 3. A review by a model showed that a whole folder then fell idle, so a join of two folders dropped the slower one's rows as late. Lost rows are worse than windows that wait, and we undid it. A refusal was rejected, since one growing file works with no timeout. So was falling idle at once, which would make rows late in logs that grow side by side.

**What a fix needs.** A file that has been read must stop holding back its own folder, while the folder as a whole never falls idle. An input's `idle` can't say that.

**Why that was not built.** A file could fall idle only while another has a higher watermark, which keeps the folder awake. But a finished file looks like a quiet log, whose later rows would then be late. Sparing files that have grown does not outlast a restart, and waiting for a newer file does not help logs that began a moment apart. Each variant loses rows that 0.7.0 kept, so the script must say that its files are finished, and it has no option for that.

**Test.** `FollowedFolderTest` checks that no file falls idle unless the script says so.
