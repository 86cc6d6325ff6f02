# The advised `--tables rewind` deleted rows whose input had expired

**Found by** a tester of the third landing's fixes, a model.

**How it showed.** A step back asked for `--tables rewind`, since the table had a column that the pipeline does not write. With that option it deleted rows which Kafka could no longer give.

**Cause.** The option answered two questions: that the table has no other writer, and that lost input does not matter. Only the first had been asked.

**Fix.** The inputs are checked whatever the option says, and the first refusal names their loss too.

**Test.** `RewindIT` now also tries the option without the input. It was written with the fix, and the tester's script showed the failure.

**What failed on the way.** Nothing.

**Cost.** A table is not put back until its lost input has been restored, or accepted as lost in the input's URL.
