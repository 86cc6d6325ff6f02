# A file that 0.3.0 began was still read twice if its first line had over 1 MB

- **Found by** a tester of fixes, a model, in landing 5. [The fix for such files](file-of-0.3.0-copied-back-is-read-twice.md) had left it out.
- **How it showed.** The file was deleted well after the upgrade, and slowly copied back. There were 202 lines for 102 records.
- **Cause.** Such a file is read again in pieces of 1 MB, and one of the first lines got its checksum only if it lay within a piece. A shorter file is new if the old one has none.
- **Fix.** A line gets its checksum even if it was read in parts, up to the limit of a record. The same change mended [an object with an unended row](csv-object-with-an-unended-row-is-read-twice.md).
- **Test.** `ReturnedFileTest.aFileOfRelease030WithALongFirstLineIsToldFromItsCopyAndFromTheNext` first failed for JSON and CSV, with rows doubled.
- **Cost.** None is known. It was not measured.
