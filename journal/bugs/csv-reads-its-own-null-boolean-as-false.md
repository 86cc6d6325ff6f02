# CSV read its own NULL boolean as FALSE

- **Found by** the check of what the known issues leave out, by a model, with `csv-reads-its-own-null-boolean-as-false.sh`.
- **Cause.** A NULL is written as an empty cell, and `CsvTableFormat` read that as Flink does.
- **Fix.** An empty boolean is NULL, as an empty number is. Text and bytes stay empty, since other writers put empty text there without quotes.
- **Test.** A case in `formats.sql`.
