# A leader that was cut off ran its tasks on

**Found by** a model that tested [the wait for a next leader](../waiting-for-a-leader.md).

**How it showed.** A node that led a pipeline and had all its tasks lost the cluster and the store. It repeated the side effects of the next attempt until the cut ended.

**Cause.** Only the manifest or the controller could tell a leader to stop, and it reached neither.

**Fix.** A node that has heard neither for 13.5 s stops its attempts. A controller that has lost the store and half of the nodes does the same, and stops answering, so that the nodes beside it follow.

**Test.** `SlowHandoverTest.aLeaderThatIsCutOffWithAllItsTasksStopsThem` failed without the fix.

**Cost.** If one of two nodes dies while the store is away for that long, the other's pipelines restart. So do a controller's if half of the nodes die then.

**Still open.** Nodes go on if most electors miss the controller too, as `OpenBugsTest` shows. They see just what they would if the controller had died while the store was away from all. Our first fix stopped in both cases, and so restarted every pipeline in the second, which a test of handovers forbids.
