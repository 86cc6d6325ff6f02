# A rotated log kept the time of an earlier listing

**Found by** `FeedModelTest.logsThatAreArchivedUnderAnyName` at seed -62, before any release had it.

**How it showed.** A log was read to its end, rotated and later compressed. If the archive could not be expanded, the input stopped although every line had been read.

**Cause.** Such an archive is excused only if it has the log's last known time. A task had read lines that were written after its last listing, and since the rotated log had nothing more, its time was never brought up to date.

**Fix.** A log that is found rotated with just the bytes that were read takes its time from that listing.

**Test.** `FeedModelTest.logsThatWereReadPastTheirListing` is that seed, which failed before the fix.
