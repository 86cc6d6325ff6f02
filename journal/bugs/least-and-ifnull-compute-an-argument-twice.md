# An argument was computed twice

Script: `functions/least-and-ifnull-compute-an-argument-twice.sh`.

**Found by** the independent check of functions, a model.

**How it showed.** `LEAST(RAND_INTEGER(100), 50)` gave up to 99.

**Cause.** Calcite restates `LEAST`, `IFNULL`, `NULLIF`, `BETWEEN`, `IN` and a simple `CASE` with copies of their arguments.

**Fix.** `RepeatedCalls` computes a varying call once for each place where it was written.

**Test.** `ExpressionsTest`.

**What failed on the way.** Keeping those as calls would have missed the forms that the parser restates, and changed the meaning by which upgrades know stored state.

**Cost.** None.
