# A large result hides its ties

**Open.** The cases `tie-behind-a-table-is-cut`, `array-in-a-result-hides-a-tie` and `long-result-hides-a-tie` are in `faults/known/value-fixes`. A fix, 925a78a6, was undone.

- **Found by** two testers of fixes, both models, in landing 4. All three are regressions from 0.3.0, and [the bound on the search](result-walks-its-catalogue-for-each-record.md) caused the first.
- **How it shows.** A `process` emits a new list and a lambda on that list, beside a large table or over 1,000 objects of its own. The result is copied, and the lambda goes on reading the original list. It shows only if a later step changes the list.
- **Cause.** When the search for ties runs out, it answers that there is none.
- **The attempt.** It answered that there might be one, so the result was copied only if the state held a part of it. Its test failed first, and the first two scripts passed.
- **Why it was undone.** The next tester showed that a cache which grew then decided whether a result was copied, so a replay diverged (`grown-cache-in-a-result-diverges`), and that a step could change state behind a view (`step-changes-state-behind-a-view`). The old bug was no worse.
