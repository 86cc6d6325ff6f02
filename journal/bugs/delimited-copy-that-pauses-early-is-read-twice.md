# A copy of a file of length-delimited records that paused early was read twice

- **Found by** the fixer of [the same bug in Avro files](avro-copy-that-pauses-early-is-read-twice.md), a model, late in landing 4. Release 0.3.0 doubles the records too.
- **How it showed.** A followed file of length-delimited records was read, deleted and copied back. The copy paused in its first 4 KB, and all its records were output again.
- **Cause.** `ReturnedFile.ofShorter` took a binary file that was too short for the old one's first checksum for a new one.
- **Fix, in landing 5.** Such a file now waits unless a checksum proves it new, as text does. Protocol Buffers files are cut by the same code. The milestones alone would miss a difference in the last bytes of a small daily file, so the cursor also has a short checksum at the end of each of the first 32 records, within 4 KB.
- **Tests.** `ReturnedFileTest.aCopyIsNotReadAgainWhereverItPauses` first failed with the records doubled, and `theStartOfADelimitedFileIsNamedWhileItWaitsAndMissedIfItGoes` as the file was read. `aSmallDailyFileIsReadThoughOnlyItsLastByteDiffers` holds the other side, with empty files.
- **Set aside, on paper.** To hold back only a file that ends in half a record would still double a copy that pauses between two.
- **Cost.** Up to 65 bytes in the cursor. A new file of under 4 KB that is the very start of the last one now waits, and stops the pipeline if it is deleted, as a longer one or a text file already did. So may one that has the last one's first 32 records and differs only in its last sixteenth.
