# A row that a FILTER left out still stopped a script

**Found by** the independent check of the known issues, by a model.

**How it showed.** `MAX(CAST(s AS DATE)) FILTER (WHERE s <> '-')` stopped at `-`.

**Cause.** Only numbers that never vary were computed under their filter.

**Fix.** In plan version 3 every argument is. A filter that varies is drawn first, in a step of its own, so that the guard and the aggregate see one value.

**Test.** A case in `queries.sql`.

**Cost.** None.
