# One slow machine set a whole pipeline's pace

**Found by** a model, in [the runs on 64 machines](../where-the-time-went-in-0.7.0.md), and earlier by a tester of spare nodes.

**How it showed.** One node took 20 times as long for an event, and the pipeline went at under a quarter of its speed. The node was found sick four times and let back three times. Elsewhere, a pipeline stayed behind on a slow node beside an idle one.

**Cause.** A verdict took three good checkups' worth of a node that was too slow to take them. An idle node passed them again after 15 s. Balancing left every node one task, and took no task as a witness of its own node. It exchanged a node only by the load of all its cores, and never among eight pipelines or more.

**Fix.** [The design](../slow-machines.md) has `ProcessorWatch`, `Laggards`, and bans that grow with the cluster.

**Tests.** `SlowMachineTest`, `ProcessorWatchTest`, and `SmallStepsTest.aSlowNodeIsLeftHoweverManyCoresItHasIdle`.

**Cost.** A node that all but stops for 1.5 s can cost a restart, as a silent one does. A large cluster does without a node that was briefly slow for up to ten minutes.

## An idle pipeline restarted for a starved node

[The fleet's run](../the-fleet-at-its-limits.md) restarted a nearly idle pipeline whose node's host had left it 17% of its time. The choice between a move and a restart took every queue to hold a second's work. Now only a pipeline that is behind may restart for that. `SlowMachineTest.aNearlyIdlePipelineLeavesAStarvedNodeWithNoRestart` failed without the fix.
