# An INSERT did not fit text to its column

Script: `functions/insert-does-not-fit-text-to-its-column.sh`.

**Found by** the independent check of functions, a model.

**How it showed.** Six letters reached a `VARCHAR(3)`.

**Cause.** The cast was left out for text and bytes.

**Fix.** `TableWriter` cuts and pads, as Flink does. It stops at a primary key that is too long, since cutting could merge two rows.

**Test.** Cases in `queries.sql`.

**What failed on the way.** A cast in the plan would have hidden a query's unique key, and so given running scripts a new operator.

**Cost.** None.
