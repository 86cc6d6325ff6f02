# A CSV header with an unnamed column stopped the pipeline

- **Found by** the check of SQL's values, a model.
- **How it showed.** pandas writes `,name,amount`, with no name for its index. A table of three columns stopped at that header, though each name was in its place, and no declaration could match it.
- **Cause.** The header's names had to fill its first cells.
- **Fix.** Each name must be in its column's place, and other cells may be empty.
- **Test.** `CsvLinesTest`.
