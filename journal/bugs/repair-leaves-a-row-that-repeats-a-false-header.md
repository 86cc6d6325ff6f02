# A repair leaves out a row that repeats a false header

**Fixed after 0.4.0.** Recorded files are now [cut again from their bytes](../reframing.md). `OtherFormatTest` has the case. What follows was written while it was open.

- **Found by** a tester of fixes, a model, in landing 5.
- **How it shows.** With a fix from `csv()` to `withoutHeader()`, a row that equals the file's first stays a dead letter.
- **Cause.** It was not traced. It is what is left of [the CSV header in a repair](repair-reads-csv-without-its-header.md).
- **Not mended.** No code was tried, as there was no time left for a fix and its tester.
- **Test.** The case, which is expected to fail.
