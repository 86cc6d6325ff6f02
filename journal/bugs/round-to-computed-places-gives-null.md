# ROUND to computed places gave NULL

Script: `functions/round-to-computed-places-gives-null.sh`.

**Found by** the independent check of functions, a model.

**How it showed.** 99.95 became NULL.

**Cause.** The type gained a digit for the carry only if the places were a literal.

**Fix.** It always does.

**Test.** The block `edges` of the comparison with Flink.

**What failed on the way.** Nothing.

**Cost.** None.
