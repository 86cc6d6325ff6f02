# The text of times differed from Flink's

Script: `functions/time-text-differs-from-flinks.sh`.

**Found by** the independent check of functions, a model.

**How it showed.** `z` gave an offset, and `24:00:00` gave NULL.

**Cause.** The function had no name for its zone, and the parser refused that hour.

**Fix.** The name comes from the JDK, if that agrees with the stored rules on the offset. The end of a day is the next midnight.

**Test.** The block `edges` of the comparison with Flink.

**What failed on the way.** Nothing.

**Cost.** None.
