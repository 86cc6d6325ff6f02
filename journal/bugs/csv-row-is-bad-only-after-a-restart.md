# Four faults of CSV

Scripts: `formats/csv-row-is-bad-only-after-a-restart.sh`, `formats/csv-blank-character-becomes-null.sh`, `guards/csv-output-is-not-utf-8.sh` and `connectors/csv-separator-rows-are-records.sh`.
The independent checks of those folders, all models, found them.

| How it showed | Cause | Fix | The test's failure before it |
|---|---|---|---|
| A row with a Latin-1 byte in an ignored column was read, but was bad after a restart, and its capture diverged. | The quick path checked only the cells that it used, the parser's path the whole row, and a new decoder always took the second. | Both check only the cells that are used, and the path depends on the row alone. | `Expecting actual: ["c"]`, of four rows |
| A `Character` of one space was null. | Every cell but a string's was stripped. | A cell of one character is that character. | `aCharacterMayBeBlank` got other records back. |
| Half of a surrogate pair made a file that is not UTF-8. | The stored WTF-8 was copied. | It is a `?`, as in text and Protobuf. | `halfOfASurrogatePairLeavesCsvInUtf8` found a replacement character. |
| Rows of only separators were records of empty strings. | They counted if every field could be empty. | In a file they count only if every field is nullable, since that is how such a record is written. A message still counts. | Two records `Place[name=, city=null]`, where one was expected |

The lenient rule was chosen for the first, since pipelines that run today read such rows. Captures of 0.3.0 that start at such a row still diverge: they don't say which path production took.
A first cell that starts with U+FEFF is now quoted, since readers took it for a byte order mark.

**Tests.** `TextAndCsvTest`.

**Cost.** Each cell that is written is searched for one byte, and the used cells of a row with quotes are copied once more. Not measured.
