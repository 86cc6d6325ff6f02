# Short CSV rows in another form were dropped as titles

- **Found by** a tester of earlier fixes, a model, with `short-csv-rows-in-another-form-vanish.sh`. No release had it.
- **How it showed.** With `ignore-parse-errors`, a file that lacked the last column gave no rows if it was in UTF-16, or had times such as `31-Jan-2027`.
- **Cause.** [The fix for titles](title-line-becomes-a-row.md) knew only the values that can be read, and not those at which the pipeline should stop.
- **Fix.** `CsvMender` asks `OtherForms` too, and looks past the zero bytes of UTF-16.
- **Test.** `MendersTest.aShortRowInAnotherFormIsNoTitle`, which failed before.
- **Cost.** A title that begins with a date in words counts as a row again.
