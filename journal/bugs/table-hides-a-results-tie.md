# A large result hides its ties

This was mended after release 0.4.0 by [making records again](../making-records-again.md), and its case is now in `RemakingTest`. What follows is how it stood in that release.

**Open.** The cases `tie-behind-a-table-is-cut`, `array-in-a-result-hides-a-tie` and `long-result-hides-a-tie` are in `faults/known/value-fixes`. Two fixes, 925a78a6 and part of 1d6b21aa, were undone.

- **Found by** two testers of fixes, both models, in landing 4. All three are regressions from 0.3.0, and [the bound on the search](result-walks-its-catalogue-for-each-record.md) caused the first.
- **How it shows.** A `process` emits a new list and a lambda on that list, beside a large table or over 1,000 objects of its own. The result is copied, and the lambda goes on reading the original list. It shows only if a later step changes the list.
- **Cause.** When the search for ties runs out, it answers that there is none.
- **The first attempt.** It answered that there might be one, so the result was copied only if the state held a part of it. Its test failed first, and the first two scripts passed.
- **Why it was undone.** The next tester showed that a cache which grew then decided whether a result was copied, so a replay diverged (`grown-cache-in-a-result-diverges`), and that a step could change state behind a view (`step-changes-state-behind-a-view`). The old bug was no worse.
- **The second attempt, in landing 5.** A second search went through all that was copied, and gave each shared object an allowance of its own, so that a table beside a tie had no say in whether that was found. The search of the state looked behind views. Its two tests failed first, and the three cases passed. It still missed a tie deep in a long array.
- **Why that was undone.** The next tester, a model, emitted 50 objects in each result, each with a `transient` field that pointed to about 400 values of reference data. The search walked all of those for each result. 2,000 records took 38 s against 12 s before, in one run each on a crowded machine. That slowed pipelines that have no ties and change nothing.
