# A CSV object that began with one unended row was read twice when it came back

- **Found by** a tester of fixes, a model, in landing 5. The fix for [a shorter CSV object](shorter-csv-object-is-never-read.md), 8cfe10f2, caused it. It was never released.
- **How it showed.** An object had a header and one row with no line feed, and grew by new versions. It was read and deleted, and an earlier version was put back. Its rows were published again.
- **Cause.** The line feed that a later version added was passed over with no checksums taken, and none are taken after a gap. So only the header had one, and any shorter object with that header was new.
- **Fix.** Those bytes are summed like any others, and a line gets its checksum even if it was read in parts. An object whose unended last line is the old one's first row, or one of its first two where there is no header, now waits as it would with a line feed.
- **Test.** `FollowedFolderTest.theVersionsOfAnObjectThatBeganWithAnUnendedRowMayBePutBack` first failed, with rows doubled.
- **Cost.** A new object that is exactly such a start of the last one is named by `status` and waits, where it was read.
