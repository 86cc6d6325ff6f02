# A user's function changed other columns

Script: `functions/own-function-changes-other-columns.sh`.

**Found by** the independent check of functions, a model.

**How it showed.** Sorting its list sorted the row's array.

**Cause.** Lists, maps and bytes were passed and kept as they were.

**Fix.** They are copied on the way in and out, also for aggregates.

**Test.** `ExpressionsTest`.

**What failed on the way.** Nothing.

**Cost.** A copy for each call.
