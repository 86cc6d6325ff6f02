# A task moved to a node that barred its pipeline, and never opened

**Found.** The independent check of moves and handovers, a model, found it with `task-moves-to-a-barred-node-and-never-opens.sh`. Runs that missed the hang had 31 restarts.

**Cause.** A node that has barred a pipeline for filling its heap said so only as it started its tasks, which is after a guest has said that it is ready. If that report came before the move's barrier, the leader dropped it, and the task never opened. If it came after, the attempt failed, and the next began on the same node.

**Fix.** Such a node refuses to deploy as a guest. And any failure that a guest reports, such as being stopped for a neighbour's heap, drops it and ends the move.
We put no deadline on the opening of a moved task, since that waits for the store.

**Test.** `TaskMovesTest.noTaskMovesToAGuestThatHasFailed` hung without the second half, and `BarredGuestTest` failed without the first.

**Cost.** The node is left out for 30 s, doubling, so it may get the pipeline back later than its bar ends.
