# Refused commands had already changed things

**Found by** the independent checks in `upkeep/` and `records/`, both models.

**How it showed.** A refused `submit` had deleted a cancelled pipeline's last state, a refused `apply` had stopped its pipeline, and a refused `restore` had moved an output (`refused-*.sh`). `purge --all` could likewise delete captures before it was refused.

**Cause.** Each was a sequence of smaller commands, of which each made only its own checks.

**Fix.** `Upgrader` takes a check of the history as it would leave it, which `restore` uses, and a step to run after its last check, in which `apply` stops. `submit` claims its folders before it frees the name. `purge --all` first asks whether the name can be freed.

**Test.** `ReusedNameTest` and `AwaitedRestoreTest.aRestoreThatIsRefusedChangesNoUrl`, both seen to fail. `TeamsIT` counts that a refused `apply` made no stop; it was not run without the fix. `ReusedNameTest` also has the check that `purge --all` makes, for a hold that a tester of the second landing showed to matter.

**What failed on the way.** Upgrading before the stop would have let the new code run. Claiming a folder the usual way reads the old pipeline's notes, and so refuses a folder that was emptied on purpose.

**Cost.** `submit` probes a folder twice when it reuses a name. If only the leader refuses an `apply`, the pipeline is stopped for a moment and resumed.

## The seeded test

`RefusedCommandsTest` draws commands that have one of 20 flaws among other, sound changes, and compares the store and the output folders after each.
While writing it we mended two more leavings: a refused `submit` kept its jar in the store, and claimed its first folder before it had looked in its second. A folder that another store has claimed but not yet written to is still found only as it is claimed.
