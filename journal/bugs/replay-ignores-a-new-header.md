# A replay ignores a fix that begins to read a CSV header

**Fixed after 0.4.0.** Recorded files are now [cut again from their bytes](../reframing.md). `OtherFormatTest` has the case. What follows was written while it was open.

**Found** in landing 5, while fixing [the same mistake in `try` and `repair`](repair-reads-csv-without-its-header.md).

**How it shows.** Production reads CSV `withoutHeader()`, and the fix drops that call. `replay --code` still takes the columns by position, and says "identical". `try` judges such a fix rightly.

**Cause.** A bundle has the header that production's format gave, which is none.

**What was considered, and not built.** `Recutting` needs the file's first line, which a bundle of some lines lacks, and must know that the input is a folder, since a topic's CSV has no header. A refusal in `Verifier` would also refuse `keep` and kept tests where the columns are in the record's order, which are right today.
