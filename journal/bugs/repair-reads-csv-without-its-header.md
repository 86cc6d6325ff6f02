# A repair took a CSV header for a row

**Found by** the tester of the operator's tools in landing 5, a model.

**How it showed.** Production read CSV files as JSON, or `withoutHeader()`, and the fix was `Format.csv()`. `repair` added the header as a record and took the columns by position, or `try` said "identical".

**Cause.** A log has the lines and the header that production's format gave. A run of other code played those, whatever its own format.

**Fix.** `Recutting` passes a folder's recorded lines through the code's own CSV framing, and keeps each file's header across attempts. The run cannot verify where the recording can't tell: the header was read before the range, a read ended inside quotes, or either format is binary and cuts files in another way.

**Test.** All four cases of `OtherFormatTest` failed without the fix.

**Cost.** Such a run copies each source line once more. Other runs are as they were.

**What is left** is [the same fix in `replay`](replay-ignores-a-new-header.md).
