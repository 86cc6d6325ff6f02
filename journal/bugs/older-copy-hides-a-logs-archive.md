# An older copy hid a log's archive

**Found by** reading, before any release had it.

**How it showed.** Under `repeats=rotated`, a log got lines that no task saw, and was archived under a name unlike its own. They were lost without a stop if another file had the log's last known time, and was either a copy of what had been read or not text. A backup by `cp -p` is one such file.

**Cause.** That file was taken for the log's archive, and the search ended.

**Fix.** The search goes on for a file that continues what was read. Such a stand-in still excuses the files that can't be read as lines.

**Test.** `RotatedLogTest.soDoThoseOfALogWhoseLastKnownTimeAnotherFileHas` failed before the fix.
