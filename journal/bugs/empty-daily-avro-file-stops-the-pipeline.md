# A daily Avro file with few records or none stopped the pipeline

- **Found by** a tester of fixes, a model, in landing 4. It came from the fix of [shorter-daily-file-is-lost](shorter-daily-file-is-lost.md), and was never released.
- **How it showed.** A daily Avro file has one name and a schema of over 4 KB. One day's had no records, or one. It waited as half of a copy, and its deletion stopped the pipeline.
- **Cause.** Only the first 4 KB of the header had a checksum of their own. The random marker at its end, and a small block, lay after the last milestone. And only CSV had the exemption for a bare header.
- **Fix.** The cursor also has a checksum at the end of the header, however long that is. A shorter file that ends in or with its header has no record, so it is neither opened nor owed, even if its writer always uses one marker.
- **Tests.** `AvroBlocksTest.aDailyFileWithFewRecordsOrNoneMayComeAndGo` first failed in every shape, with "was deleted or replaced while it waited". Its first draft was wrong: the marker was all ones, which ran on from the last byte of a block.
- **Cost.** About 20 bytes in the cursor of a file with a long header. Not measured.

**What still waits.** If the writer always uses one marker, a file whose records are under a sixteenth of its header may still be taken for the old one's start. That is the limit which the manual gives.
