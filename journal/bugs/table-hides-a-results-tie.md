# A large result hides its ties

This covers `tie-behind-a-table-is-cut`, `array-in-a-result-hides-a-tie` and `long-result-hides-a-tie`, which landing 5 fixed. A narrower form is open. An earlier fix, 925a78a6, was undone.

- **Found by** two testers of fixes, both models, in landing 4. All three are regressions from 0.3.0, and [the bound on the search](result-walks-its-catalogue-for-each-record.md) caused the first.
- **How it shows.** A `process` emits a new list and a lambda on that list, beside a large table or over 1,000 objects of its own. The result is copied, and the lambda goes on reading the original list. It shows only if a later step changes the list.
- **Cause.** When the search for ties runs out, it answers that there is none.
- **The first attempt.** It answered that there might be one, so the result was copied only if the state held a part of it. Its test failed first, and the first two scripts passed.
- **Why it was undone.** The next tester showed that a cache which grew then decided whether a result was copied, so a replay diverged (`grown-cache-in-a-result-diverges`), and that a step could change state behind a view (`step-changes-state-behind-a-view`). The old bug was no worse.
- **Fix.** The fault was that all parts of a result drew on one allowance. A second search now goes through all that was copied, and gives each shared object an allowance of its own, which it divides among its parts. It passes over what the code holds. So a table or a cache beside a tie has no say in whether that is found, and a search that runs out still finds nothing. The old search stays, since it finds ties in small objects of the code's. The search of the state now looks behind views, or each tie that is newly found would have laid such a state open.
- **Tests.** In `ResultsApartTest`, `nothingLargeBesideATieHidesIt` and `aTiedResultIsCopiedIfStateHoldsItsListBehindAView` failed first. The two scripts that undid the first attempt pass.
- **Set aside.** A complete search would walk a table for each record, which is [a stall](result-walks-its-catalogue-for-each-record.md).
- **What is left.** A tie that lies inside an uncopied collection or array of over about 1,000 values can be missed (`faults/known/value-fixes/tie-deep-in-a-long-array-is-cut.sh`). Release 0.3.0 passes that case. Nothing tells such an array from a table without walking it.
- **Cost.** A copied result is walked once more. `result-walks-its-catalogue-for-each-record.sh` took 19 s, against 21 s before, in one run each on a crowded machine. A large tied result now falls under [an open bug](step-changes-state-that-is-set-after-the-emit.md) as a small one does, and as it did in 0.3.0.
