# Static fields survived a rollback

**Found by** the project's own documents (`known/`): the changelog of 0.3.0 admitted that static fields may outlive a restart.

**How it showed.** A filter with a static set of seen ids gave 481 of 1,201 records after another node was killed. 0.2.0 gave them all.

**Cause.** Since d3c3bc68, a surviving node kept an attempt's classes for the next attempt, to spare compiling them again. What the lost
epoch had written to static fields, the pipeline's or a library's, was still there when that epoch ran again.

**Fix.** Every attempt loads its classes afresh (`LoanedCode`). The keeping of classes is gone, with the flag in `ControlMessage.Stop` that asked for it.
We did not keep them for moves at a barrier either: a node can't know that the last epoch committed, and it would make results depend on placement.

**Test.** `ClusterTest.survivorsGetFreshClassesSoThatNoStaticFieldOutlivesARollback`, which failed before the fix. It replaces a test that demanded the old classes.

**What failed on the way.** Nothing.

**Cost.** Survivors compile the pipeline's code again after a failure or a move. Not measured, and neither was [the gain](../recovery.md) of keeping it.
