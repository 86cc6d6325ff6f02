# A copy of an Avro file that paused in its header was read twice

- **Found by** a tester of fixes, a model, in landing 4.
- **How it showed.** A followed Avro file was read, deleted and copied back. The copy paused after 100 bytes, and all its records were output again.
- **Cause.** It was too short for any checksum of the old file, and such a file counted as new unless it was text.
- **Fix.** A returned file is not judged until it has more than [its header](empty-daily-avro-file-stops-the-pipeline.md), unless a checksum already differs.
- **Test.** `AvroBlocksTest.aCopyWithALongHeaderIsNotReadAgainWhereverItPauses` first failed, with the records doubled.

Files of length-delimited records have no header, and [kept this bug until landing 5](delimited-copy-that-pauses-early-is-read-twice.md).
