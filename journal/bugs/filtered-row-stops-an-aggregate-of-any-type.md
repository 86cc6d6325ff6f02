# A row that a FILTER left out still stopped a script

**Found by** the independent check of the known issues, by a model.

**How it showed.** `MAX(CAST(s AS DATE)) FILTER (WHERE s <> '-')` stopped at `-`.

**Cause.** Only numbers that never vary were computed under their filter.

**Fix.** In plan version 3 every argument is, but for a `ROW`, which has no blank value, and one whose filter varies, which would be drawn twice.

**Test.** A case in `queries.sql`.

**Cost.** None.
