# An open quote lost good CSV rows, and a quoted empty number stopped the pipeline

**Found by** the independent check of functions, as leads, a model.

**How it showed.** With `ignore-parse-errors`, the rows between two stray quotes vanished. A table of one `INT` could not read its own NULL.

**Cause.** `CsvMender` passed over a bad row of several lines if its quotes paired up. Only a bare empty cell was NULL.

**Fix.** A row of several lines is never passed over, and an empty number or time is NULL with or without quotes.

**Test.** `MendersTest`, and a case in `formats.sql`. Of 115 variants of a CSV and a JSON file, none was misread without `ignore-parse-errors`. With it, bad values were NULL and bad lines were passed over. A file with another separator then gives rows that are mostly NULL.

**What failed on the way.** Nothing.

**Cost.** None.
