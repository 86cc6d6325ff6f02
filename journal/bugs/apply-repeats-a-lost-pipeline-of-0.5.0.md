# `apply` repeated a lost pipeline of 0.5.0

**Found by** a model, from what [the wider fix](lost-pipeline-is-submitted-again.md) admitted.

**How it showed.** Release 0.5.0 started a pipeline after a backup. This release restored that, and `apply` wrote the pipeline's row again.

**Cause.** Release 0.5.0 left marks only under the pipeline's id, which the store had lost.

**Fix.** If a place has no mark under the name, `LostNamesake` reads those of every family, and looks for the name in them. PostgreSQL, Kafka and Iceberg can list theirs.

**Test.** The second case of `FamilyPlacesTest.aPipelineThatARestoreHasLostIsNotSubmittedToItsPlaceAgainUnasked`. The test was written with the fix, and not run without it. The original script showed the failure.

**What failed on the way.** Nothing. Reading every family's marks always would ask again after `--republish`, since the lost mark stays.

**Cost.** A first `submit` reads each connector's marks twice. In Kafka, the second read takes the offsets of every group that holds a mark. A user's own sink is covered only if it has `Marks.ofEveryFamily`.
