# A lookup and a FILTER stopped at values that did not count

**Found by** an independent tester, a model.

**How it showed.** A lookup by `CAST(id AS STRING)` stopped at the text `guest`. An aggregate's `ROW` argument was computed for rows that its `FILTER` left out.

**Cause.** The text was cast to the key's type with no guard, and a `ROW` had no blank value.

**Fix.** Text that is no key finds no row, and a blank `ROW` is made of blank fields. A filter that varies still does not guard.

**Test.** `TableLookupTest.textFindsOnlyTheNumberThatItEquals`, and a case in `queries.sql`.

**Cost.** None.
