# A CSV title with a date in it is a row (open)

- **Found by** a tester of earlier fixes, a model. The case is `faults/known/sql/dated-title-is-a-row.sh`.
- **How it shows.** Under `ignore-parse-errors`, a title that begins `Exported 9 Jan 2027` gives a row of NULLs in a table of whole numbers.
- **Cause.** [The fix for short rows in another form](short-csv-rows-in-another-form-vanish.md) takes a cell for a value if it matches `OtherForms.TIME`, whatever its column's type, and that pattern allows any ending.
- **Fix.** None was tried, since it was found minutes before the last changes for this release.
