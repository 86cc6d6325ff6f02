# After a leader's drain, the pipeline never committed again

**Found.** The independent check under load, drains and faults, a model, found it with `handover-loses-a-checkpoint-and-commits-stop.sh`. One late message was enough, and `status` said `running`.

**Cause.** The new leader sent its first barrier at once. A node with no task of a source gets a barrier among its batches, so it could pass it before it had heard of the new leader, and it reported to the old one. Its count of reports then began again at 0, so the loss went unnoticed.
The simulation could not show that, since its barriers came only from the leader.

**Fix.** A leader sends no barrier until every node has answered it. A node that never answers is given up as silent, so the wait has a deadline.
We also thought of having nodes repeat their last checkpoint to a new leader. That would mend this report alone, and would send every snapshot twice at each handover.

**Test.** In the simulation a barrier now also passes from node to node. `TaskMovesTest.commitsGoOnThoughANodeWithNoSourceHearsLateOfItsNewLeader` hung without the fix.

**Cost.** The first barrier after a handover is one round trip later. A handover to a node of 0.7.0 still has the bug.
