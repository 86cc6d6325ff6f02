# A file that 0.3.0 began to read was read twice if it was copied back

- **Found by** a tester of the operator's tools, a model, in landing 4. Release 0.3.0 has it too.
- **How it showed.** A followed file that 0.3.0 began was deleted, copied back, and seen half copied. Its records were published again.
- **Cause.** The checksums that tell a part of a file from a new one were taken only as it was first read, and 0.3.0 took none.
- **Fix, in landing 5.** A task reads such a file again up to its position, a little at each listing, through the code that takes those checksums of any file. They go into the cursor only if the bytes have the checksum that 0.3.0 noted. The file is then judged like any other.
- **Tests.** `ReturnedFileTest.aCopyIsNotReadAgainWhereverItPauses`, `aLongFileOfRelease030IsReadAgainOverSeveralListingsWhileItGrows` and `AvroBlocksTest.aFileThatRelease030BeganIsToldFromItsCopyAndFromTheNext` first failed in every shape, with the records doubled. `aSmallDailyFileIsReadThoughOnlyItsLastByteDiffers` holds the other side, with empty files and bare headers.
- **Set aside, on paper.** Checksums of the first two lines alone would bring back [the lost daily file](shorter-daily-file-is-lost.md), and milestones alone [the empty Avro file that stops a pipeline](empty-daily-avro-file-stops-the-pipeline.md). To read everything again before the first commit could hold a large input up for hours.
- **Cost.** Each file that 0.3.0 began is read once more. For each listing a task reads about 16 MB or 1,000 files of a directory, or makes two requests of a bucket. Not measured.

**What is left.** A file that [went before its checksums were made](file-deleted-under-0.3.0-copied-back-is-read-twice.md).

**Since fixed** by [the ledger](../file-ledger.md). `LedgerTest` has the case.
