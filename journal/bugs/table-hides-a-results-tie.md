# A table in a result hid its ties

This covers `tie-behind-a-table-is-cut` and `array-in-a-result-hides-a-tie`.

- **Found by** a tester of fixes, a model, in landing 4. Both were regressions from 0.3.0, and [the bound on the search](result-walks-its-catalogue-for-each-record.md) caused the first.
- **How it showed.** A `process` emitted a new list, a lambda on that list, and a pointer to a large table. The result was copied, and the lambda went on reading the original list.
- **Cause.** When the table had used up the search for ties, the search answered that there was none.
- **Fix.** It now answers that there may be one, so the result is copied only if the state holds a part of it.
- **Test.** `SharedObjectsTest.aTableThatEndsTheSearchHidesNoTie`, which failed first.
- **Cost.** Such a result now falls under [an open bug](step-changes-state-that-is-set-after-the-emit.md) if a part of it is stored only after the emit, as it did in 0.3.0.
