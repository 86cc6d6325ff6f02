# A repeated CSV header was a row in SQL

**Found by** an independent tester, a model.

**How it showed.** Two exports that were joined with `cat` gave their second header as a row.

**Cause.** Only the top of a file was searched for a header.

**Fix.** In plan version 3, a line in which each of two or more cells is its column's name is bad. It stops the script, or is passed over under `csv.ignore-parse-errors`. A title with no header beneath it is still a row, since it looks like any short one.

**Test.** `CsvLinesTest.aHeaderFurtherDownIsABadLine`.

**Cost.** One comparison for each row. A true row of just those names is bad too.
