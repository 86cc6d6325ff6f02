# A stalled rewind overwrote a newer row

**Found by** a model, from what [the fix that caused it](restore-leaves-stale-rows-in-a-table.md) admitted.

**How it showed.** A node was paused after it had staged a rewind's rows. The operator resumed the pipeline, which wrote a newer row. The node woke, and committed the older one.

**Cause.** Only a later rewind fenced a rewind in the place. Against the pipeline itself there was just a check of the store.

**Fix.** The node notes its rewind in the store before that check, and deletes the note once the place has confirmed it. A leader reads the notes before an attempt's first output, and answers each with an empty epoch of the rewind's publisher (`OpenRewind`). So each sink's own fence does the work: PostgreSQL ends the session, Kafka fences the producer, and Iceberg's commit finds another epoch.

**Test.** `RewindIT.aPipelineThatGoesOnShutsOutARewindThatHasStalled`. It stalls a rewind only in PostgreSQL. For Kafka and Iceberg it shows only that they take the empty epoch. The test was written with the fix, and not run without it. The original script showed the failure.

**What failed on the way.** Two designs were dropped on paper. A lock shared with the pipeline's writes would have served only PostgreSQL. A fence in `resume` would have missed the other ways in which a pipeline goes on.

**What was left.** The tasks of an at-least-once output write without their leader, and so shut nothing out. A proxy that held the rewind's records showed that. `OpenRewind` has since been replaced: a rewind is [a committed epoch](../going-back.md), published in a transaction before those tasks start. `RewindIT.noNewerRowOvertakesARewindThatHasStalled` is now the test.

**Cost.** One listing of the store for each attempt and each such output. A rewind needs room in the store for its note.

## During a roll from 0.6.0

When `OpenRewind` was replaced, new leaders stopped reading the notes, and only `level --raise` shut old rewinds out. A tester, a model, showed an old node overwriting a new leader's row before that. A leader now reads the notes again before each attempt's first output (`OldRewind.shutOutAll`), at the same cost as then. The test is `RewindIT.aPipelineThatGoesOnShutsOutTheRewindsThatAnEarlierReleaseLeftOpen`.
