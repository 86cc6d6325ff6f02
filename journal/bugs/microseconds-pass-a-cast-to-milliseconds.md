# Microseconds passed a cast to milliseconds

Script: `functions/microseconds-pass-a-cast-to-milliseconds.sh`.

**Found by** the independent check of functions, a model.

**How it showed.** A count by the millisecond was split.

**Cause.** `TO_TIMESTAMP` and `TO_TIMESTAMP_LTZ` always had the type of three digits.

**Fix.** The type follows a literal precision or pattern, and the value is cut to its type.

**Test.** The block `edges` of the comparison with Flink.

**What failed on the way.** An old comparison had Flink's six digits in a type of three, for text that does not match its pattern. It now compares the two as text.

**Cost.** A watermark on such a column of six digits needs a cast.
