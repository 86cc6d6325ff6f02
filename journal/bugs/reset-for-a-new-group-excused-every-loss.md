# A reset for a new group excused every later loss

**Found by** a model that read the manual of 0.7.0 for caveats.

**How it showed.** `auto.offset.reset=earliest` is the only way to start a group that has no offsets. It then skipped whatever Kafka deleted unread, for the pipeline's life, with only a line in a node's log.

**Cause.** One option had two meanings.

**Fix.** With `start=group` it chooses only the start, and a later loss stops the pipeline. Without, it can only mean a skip, as in every client of Kafka. The skipped offsets are then noted in the cursor, and `status` shows them as a problem until an upgrade takes the option out.

**What was not chosen.** Excusing only the losses at a version's start. Each upgrade of a script would renew that unasked, and a topic that is deleted faster than it is read could never be followed.

**Test.** `KafkaIT.aResetForANewGroupExcusesNoLaterLoss` and `aLossThatWasSkippedIsNamedUntilTheOptionGoes`. Both failed before.

**Cost.** One more word in the cursor of a partition that has had a loss. A node of 0.7.0 passes over it, takes the leader's epoch as inexact until its next batch, and drops the notice. A bounded job that has finished no longer shows it.
