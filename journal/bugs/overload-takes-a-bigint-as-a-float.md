# A function got a BIGINT as a float

Script: `functions/overload-takes-a-bigint-as-a-float.sh`.

**Found by** the independent check of functions, a model.

**How it showed.** 1234567.89 became 1234567.9.

**Cause.** `FLOAT` was the nearest wider type.

**Fix.** `DOUBLE` counts as nearer.

**Test.** `ExpressionsTest`.

**What failed on the way.** Nothing.

**Cost.** None.
