# A CSV title with a date in it was a row

- **Found by** a tester of earlier fixes, a model.
- **How it showed.** Under `ignore-parse-errors`, a title that begins `Exported 9 Jan 2027` gave a row of NULLs in a table of whole numbers.
- **Cause.** `CsvMender` guessed by patterns of its own whether a cell has a value, whatever its column's type. Each fix of those patterns broke another case.
- **Fix.** It asks the code that reads that column in a whole row, and the patterns are gone. The word before a date in another form must be a weekday.
- **Test.** `CsvLinesTest.aShortLineAgreesWithAWholeOne`, and `MendersTest`.
