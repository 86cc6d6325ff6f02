# A followed file was read again if another had used its name meanwhile

**Found by** a tester of the fixes, a model, in landing 3. Release 0.3.0 has it too.

**How it showed.** Monday's `export.jsonl` was read and deleted, and so was Tuesday's. Monday's was put back, and its records were output again.

**Cause.** A file was compared only with the last of its name, if that was remembered. And a remembered file that gave way to a new one left no [digest](forgotten-object-is-read-again.md).

**Fix.** It now leaves one, and a file that is unlike the remembered one is compared with the digests too. So is one that shares only a header with it.

One name can now have very many digests, which showed three costs. A restore compared each with all the others, so pages are now sorted by length and checksum too. Each digest cost a read, so the file is now read by the megabyte.
And a large daily file would have been read twice, so a digest whose first 4 KB differ is passed over.

**Tests.** `FollowedFolderTest.aFileThatIsPutBackAfterAnotherHadItsNameIsNotReadAgain` first failed with the records twice, in all four shapes. `aDailyFileOfOneNameAndHeaderNeverWaits` holds the other side.

**Cost.** Each use of a name leaves a digest. A producer that sends a file's very bytes again under its name, with others between, now has that file wait. Not measured.

**Undone, so this is open again.** The tester of that fix, b1d4c39b, showed that it lost records in plain use: a daily file that started like any earlier day's waited, and went unread once it was deleted.
That is worse than this bug, which takes a file that is put back. Both of the tester's scripts are right again without it. The case shows this bug, and the tests above are gone.
A second attempt must first mend [the file that waits and is then deleted](shorter-daily-file-is-lost.md), and read on from a digest's length where a file is longer.

**Landing 4 left it open, and wrote no code for it.** A file that goes while it waits is now [noticed](shorter-daily-file-is-lost.md), so the narrowest design was weighed again: hold back only a file that equals an earlier one of its name in full.
But the case is also the history of a feed whose Wednesday equals its Monday, as small daily files often do. The names, the bytes and the times are the same, and those records are due, since a file with other bytes than the last is new.
Release 0.3.0 reads them. To hold them back would lose them, or stop the pipeline, in plain use, to guard against a file that is put back by hand. That is the trade that was undone.

**Since fixed** by [the ledger](../file-ledger.md). `LedgerTest` has the case.
