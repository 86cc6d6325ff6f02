# A followed file was replaced, and passed for the same

This covers a limit that [the ledger](renamed-file-doubles.md) admitted, and four scripts of the second check of the clients, a model.

| How it showed | Cause | Fix | The test's failure before it |
|---|---|---|---|
| An unread file that a longer one replaced was lost in silence. After a rollback so was one that a shorter replaced (`rollback-misses-shorter-unread-file`). | With nothing read, only the length was known, and only to a commit. | The position and the note have a checksum of the file's end, which is checked before its first read and after a rollback. | `Expecting code to raise a throwable` |
| An object that was replaced by one of its length was never read (`s3-reused-name-of-same-length-is-lost`). | A listing kept only lengths. | It keeps ETags. An object whose ETag changes is compared with what was read. | The same |
| A fork stopped for good at a name that had been used again (`step-back-stuck-on-reused-name`). | Only a note at offset 0 showed that the name was another file's. | So does a reading that starts with other lines. The message for a changed file names `lost=`. | `has changed at or before line 1` |
| A copy that was put back was refused while the original lay in an archive (`copy-put-back-is-refused`). | An unread file was known by its inode alone. | A file that has all of the original's bytes will do. | `was renamed _done/a` |

A mended first line looks like a replacement, and 0.3.0 went on after one. So a task that fails at a file's first records notes that, and the next attempt does not ask for that file's end.
A line that is mended before the pipeline has come to it now needs `lost=`.

**Tests.** `FollowedFolderTest`, `ReadSinceTest.aNameThatWasUsedAgainSinceIsANewFile`, and `FramedFilesTest.aFollowedFileThatFailedAtItsFirstLineMayBeMended` for what must still pass.

**Cost.** Each new file costs two reads of up to 4 KB, and each new object one request fewer for its ETag. Positions are about 20 bytes longer. Not measured.

**What the fix broke.** A model that tested it found two more ways in which the operator is asked to mend a file, which then counted as replaced: `closing-a-quote-stops-the-pipeline` and `mended-gzip-counts-as-replaced`.
A reader that fails, or waits in a quote, now allows that too. `aQuoteInAFirstRowMayBeClosed` and `aFileThatCouldNotBeReadMayBeMended` failed with `was replaced before any of its records had been read`.
