# A daily file that was shorter than the last, and started like it, was lost

**Found by** a tester of fixes, a model, late in landing 3. Release 0.3.0 reads the file, so this was a regression.

**How it showed.** A daily CSV file has one name. One day's had the header and first row of the day before, and was shorter. It waited, and `status` named it. Once the usual job deleted it, nothing said that it was never read.

**Cause.** There were two. A deleted file was known in part only by its first two lines. And a file that waited was no partition, so nothing missed it when it went. That also held for a file that starts like a forgotten one, and for one that is older than the forgotten ones.

**Fix, in landing 4.** A cursor now has checksums at ends of lines that are a sixteenth apart (`Milestones`). One that differs proves the file new, so they can never make a copy be read twice.
And a file that waits is owed (`WaitingFiles`). It is in the notes and in the snapshot, so if it is deleted or replaced the pipeline stops, after a restart too. A file that has only a header no longer waits as a part.

**Tests.** In `FollowedFolderTest`, `aShorterFileThatOnlyStartsLikeTheLastIsRead`, `aFileThatGoesWhileItWaitsStopsTheInput`, `aFileThatWaitsForAForgottenOneMayGoOnlyIfItIsItsCopy`, `anExactCopyThatGoesUnreadIsStillNamed` and `aHeaderAloneMayComeAndGo` first failed in every shape.
`aCopyWaitsWhereverItPausesAndHoweverItsOriginalWasRead` and `aFileThatWaitsIsReadOnceItHasAnotherName` hold the other side. The last first ran on two tasks, and met the restart that any rename between tasks costs; it now starts on one.

**What still waits.** A new file that is the very start of the last one can't be told from a copy that has stalled. One that differs only after its last checksum, in at most a sixteenth of its length, could be, but only by a checksum of every line in every commit.
A checksum has 1,296 values, so a difference that only the last one covers is missed once in so many. Release 0.3.0 reads all these, and so reads half a copy twice.

A file with just the bytes that were read under its name does not stop the pipeline when it goes. Deleting it is the answer that the manual has always given, and a producer that sends a file again would otherwise stop a pipeline of 0.3.0 that ran well. It is logged, and `status` names it for 10 minutes after it has gone.

**Set aside, on paper.** Reading a file once it has been quiet for some seconds would double a copy that stalls. A time of change that is later than the time of writing shows a rename, but not one within the same tick, and an older backup is renamed into place too. On S3 an object is never half there, but may be an older version.

**Cost.** A cursor grows by about 50 bytes for a file of 20 lines, and 270 for a megabyte of 50-byte lines, for each open file and each of the last 500 deleted ones, in every commit. A shorter file that starts like the last is read once more, up to the difference.
Deleting half of a copy, or an old file that waits, now takes `lost=`. None of this was measured.
