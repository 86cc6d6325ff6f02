# A FLOAT matched nothing in a list

Script: `functions/float-in-a-list-matches-nothing.sh`.

**Found by** the independent check of functions, a model.

**How it showed.** `rate IN (0.1, 1.5)` was false for 0.1.

**Cause.** The list became equalities of doubles.

**Fix.** The validator casts the list's numbers to `FLOAT`.

**Test.** The block `edges` of the comparison with Flink.

**What failed on the way.** Nothing.

**Cost.** None.
