# A comparison of times depended on the side

Script: `functions/time-comparison-depends-on-the-side.sh`.

**Found by** the independent check of functions, a model.

**How it showed.** `a > b` and `b < a` disagreed when the clocks changed.

**Cause.** The first operand's type won.

**Fix.** Local times are compared, also for a join's key.

**Test.** The block `edges` of the comparison with Flink.

**What failed on the way.** Nothing.

**Cost.** None.
