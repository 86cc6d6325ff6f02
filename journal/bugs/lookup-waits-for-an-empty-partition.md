# A lookup waited for an empty partition

**Found.** The independent check of SQL's queries, a model, found it with `lookup-waits-for-an-empty-partition.sh`. No row came out while one file of the other input was empty.

**Cause.** The lookup took its first watermark as the sign that its table had ended, and that is the lower of both inputs'.

**Fix.** From level 6, a lookup's other channels start at `EndOfInput.OF_TABLE`, just above no watermark. The task's watermark gets there when the table ends, which is in its log as usual. That value is never emitted. A broadcast sign of the end could have overtaken the table's rows, and `after=` in the URL would not have held in the test kit or in `try`. Neither was built.

**Test.** `KeyOrderTest.aLookupWaitsOnlyForItsTable`, which was written with the fix, and fails on 0.5.0. The first fix hung a real node, since the new value went to the senders, where it means `PAUSE`. They are no longer told it, and `SqlIT.aLookupTakesRowsThatHaveNoWatermark` runs that path.

**Cost.** None is known. It waits for level 6.
