# A forgotten file that was slowly copied back was read again

**Found by** a tester of the fixes, a model, in landing 3. Release 0.3.0 has it too.

**How it showed.** A file that had only a [digest](forgotten-object-is-read-again.md) was copied back into a directory, and was listed when 8 KB of it were there. All of it was output again.

**Cause.** A digest had one checksum, of all that was read, so a part of the file was like nothing.

**Fix.** It now has checksums of the first 4 KB and of the first record too. A shorter file waits if its first 4 KB are the same. One of under 4 KB waits if it has no record yet, or if it has the same first record and ends in the middle of a line (`Namesakes`).

**Set aside, on paper.** A remembered file is known by its first two lines. With that rule for every earlier file of a name, a daily CSV file would wait whenever its first row had ever come before.
Waiting only until the file is quiet would let a stalled copy through, and would make a new file's records late.

**Test.** `FollowedFolderTest.aSlowCopyOfAFileThatHasOnlyADigestIsNotReadAgain` first failed in both shapes, as the copy was opened.

**What is left.** A copy that is listed with under 4 KB passes for a new file if it ends at the end of a line, or has no lines. To tell it from a small new file with the same first row would take a checksum of every line.

**Cost.** A digest takes 24 bytes, where it took 16. A new file waits if it has the name and the first 4 KB of a longer, earlier one. Not measured.

**Undone, so this is open again.** The tester of that fix, b1d4c39b, showed that it lost records in plain use: a daily file that started like any earlier day's waited, and went unread once it was deleted.
That is worse than this bug, which takes a file that is put back. Both of the tester's scripts are right again without it. The case shows this bug, and the tests above are gone.
A second attempt must first mend [the file that waits and is then deleted](shorter-daily-file-is-lost.md), and read on from a digest's length where a file is longer.

**Landing 4 left it open, and wrote no code for it.** A remembered file is now told from a shorter one by [checksums at many lengths](shorter-daily-file-is-lost.md). They would mend this case too, but take some 270 bytes for a megabyte, where a digest takes 16, and digests stay on the heap for good.
With fewer, a daily file waits whenever it starts like any earlier day's, and its deletion would now stop the pipeline. Pages of such checksums that stay in the store, and are fetched when a name returns, would be sound. They are a new stored format, which was too much for the last landing.

**Since fixed** by [the ledger](../file-ledger.md). `LedgerTest` has the case.
