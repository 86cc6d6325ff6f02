# A result's catalogue was walked for each record

**Found by** a tester of fixes, a model, in landing 4, with `result-walks-its-catalogue-for-each-record.sh`. It was a regression from 0.3.0.

**How it showed.** A `process` emitted its state's list and a pointer to a tariff of 300 rows by 300. A run of 100,000 records did not end in 25 seconds.

**Cause.** The [search for ties](copy-tears-a-result-apart.md) went into reference data. Its bound counted only objects that could change, and so none of the 90,000 numbers.

**Fix.** All that the copy shares has one allowance of 1,000 values. A collection that is larger than what is left is judged by its first entry.

**Test.** `SharedObjectsTest.aTableOfSmallRowsIsNotWalkedForTies`, which fails without the fix with 90,900 values read.

**Set aside.** To stop at whatever is shared would miss the ties themselves, since lambdas and inner objects are shared too.

**Cost.** Up to 1,000 objects of reference data are still looked at for each copied result. A tie in a later entry of a shared collection [is missed](table-hides-a-results-tie.md) once the allowance is spent.
