# After a restore, a fork repeated what a lost fork had published

**Found by** the tester of the operator's tools in landing 5, a model.

**How it showed.** A cancelled pipeline was backed up, and a fork carried on in its folder. After a restore, another fork published the same records again, without `--republish` or a word in `status`.

**Cause.** A fork leaves a mark under its parent's name, for the epoch after the parent's last. The mark held the time at which the parent had ended. That is in the backup, so the second fork took the mark for its own.

**Fix.** The mark holds the time at which a fork first took over a place of the parent's. The store keeps that in `forks/handover`, so the forks that it knows all agree.
A store that has forgotten the first gives another time, and the check that folders, Kafka and users' sinks already make stops the output.

**Test.** `RestoredStoreTest.aForkDoesNotRepeatAForkThatTheStoreHasForgotten`, which failed because `status` had no problem. `aForkCarriesOnWhereAKnownForkHasWrittenNothing` guards the other side.

**What we set aside.** A time of each fork's own would stop a fork that follows one which wrote nothing. Searching a folder for the marks of unknown pipelines would not help Kafka, and would blame unrelated ones that share the folder.

**What remains.** A lost fork that had `--republish` left no mark, and is not noticed (case (since [settled](../restores.md))). It has no parent to hand over from, since that may still be running.
Nor is a lost fork noticed if the backup already has an earlier one in the same place, which wrote nothing. We did not try to mend either.

**Cost.** One more small object for a pipeline that is carried on. After a restore, a fork's output also stops if the lost fork had published nothing.

**What it caused.** [A second fork into a moved folder stops](second-fork-in-a-moved-folder-stops.md), which is open.
