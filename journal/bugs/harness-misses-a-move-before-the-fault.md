# The fault harness broke ISOLATED for a pipeline that did have a task on the failed node

This is a bug of the harness, and not of the product.

**Found by** `faults/run`, once, in the second landing.

**How it showed.** "kill after stage-output restarted bystander after attempt 7".

**Cause.** The harness notes where a pipeline runs, and then waits for the fault's moment. The nodes' logs show what came between:

| Time | Event |
|---|---|
| 46.852 | The balancer orders the bystander from node 0 to node 3. |
| 48.465 | The harness notes that it runs on node 0. |
| 48.968 | The harness chooses node 3 to kill. |
| 49.034 | Node 3 itself starts attempt 8 of the bystander, on node 3 alone. |
| 49.879 | Node 3's connections close. |
| 51.653 | Attempt 9 starts on node 2. |

So the restart was right.

**Fix.** A node also counts as the pipeline's if a move to it was ordered before the fault struck, and the very next attempt ran on it. A move that is ordered after the fault excuses nothing, and nor does
one that did not happen. No limit, timing, workload or seed has changed.

**Checked independently** by a tester, a model, by reading. It found the first version slightly less strict: it did not ask that the next attempt had begun with the move. It now does. That addition has not been checked.

**Test.** None of its own: the harness has to meet the race again to use this.
