# A CSV header, or a title in a text column, was a row

- **Found by** a model, by saving sample files again in other forms.
- **How it showed.** Under `ignore-parse-errors`, a header was a row, and so was a title if the first column was text. Nothing said so.
- **Cause.** A title in a text column is a valid short row. Passing over such lines has lost real rows before.
- **Fix.** From plan version 2, `OptionalHeader` finds a line that repeats the column names among a file's first 32, and the framing passes over it and the title above it. Any other short line that has a value stays a row. Its source counts it in its snapshot, and `status` and `reprise sql` give the count and the first place.
- **What else it found.** Files with their columns moved, added or left out gave wrong values or no rows, with no word. If such a file has a header, the pipeline now stops at it.
- **Why in the framing.** A decoder must read each line without those before it, which a replay may lack, so it can't know what is above a header.
- **What it does not do.** A title that fills as many cells as the header could be a row, so both stay rows. So does the header of a followed file whose title was read before the header had been written.
- **Test.** `CsvLinesTest` and `SqlIT.shortRowsAreCountedAndAHeaderIsNoRow`.
