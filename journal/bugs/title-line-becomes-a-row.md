# With ignore-parse-errors, a title became a row, and rows with NaN were dropped

- **Found by** a model, by saving sample files again in other forms.
- **How it showed.** A title, `sep=,` or a code fence in CSV was counted as a row. A decimal in full-width digits was NULL. JSON with a bare `NaN` or a last comma lost its row.
- **Cause.** `CsvMender` filled up any short line. `OtherForms` knew no full-width point, and the mender's JSON was as strict as the parser's.
- **Fix.** A short line is passed over if none of its cells can give a value. The decimal stops the pipeline, and that JSON is read.
- **What it does not do.** Words that fall in a column of text can't be told from a short row, and passing over them would lose such rows. A header is still a row, as in Flink, and so is a title that a spreadsheet has padded with separators.
- **Test.** Three cases in `formats.sql`, which failed before the fix.
- **What failed on the way.** The first version split a quoted title at its comma, and took the year after it for a value.
- **Cost.** These lines now differ from Flink's reading. A short row of nothing but empty or NULL numbers is passed over too.
