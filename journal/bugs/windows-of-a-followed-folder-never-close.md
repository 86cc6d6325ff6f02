# Windows over a followed folder never closed

**Found by** the independent check of scripts, by a model.

**How it showed.** With a new file for each hour, the watermark stayed at the first file's, and nothing was published.

**Cause.** No partition of a script fell idle, as in Flink. But Flink is done with a file once it has read it, and here a file stays a partition.

**Fix.** In plan version 3, such a file falls idle after a minute unless the script sets a timeout. A refusal was rejected, since one growing file works with no timeout. So was falling idle at once, which would make rows late in logs that grow side by side.

**Test.** `FollowedFolderTest`.

**Cost.** Windows close up to a minute later than in Flink. A log that is quiet for longer may have late rows, which `'scan.watermark.idle-timeout' = '0 s'` prevents.
