# A slow node's tasks went to heirs that were slow too

**Found by** [the runs on 64 machines](../where-the-time-goes.md#why-the-last-were-last). Two such heirs held a backlog to a third of its pace for 40 s.

**Cause.** A node that was left gave each task to its heir, whatever that one's speed. Relieving the heirs took another keyed move, which had first to earn its stall.

**Fix.** In a backlog, the move that leaves a node also takes the small steps that its result calls for, among sources and warm tasks. They share one stall. We did not send tasks to the quickest nodes, as those are cold, and the slow node would set the pace while they fetch.

**Test.** `SmallStepsTest.heirsThatAreSlowTooHandTasksOnInTheSameMove` failed without the fix. Of 32 nodes one has a quarter of the speed, and its heirs 80%. The first minute handles 54 to 58% of what all the cores could, in place of 48 to 50%. That is a model, and we have not repeated the run on machines.

**Cost.** More tasks move at that barrier.
