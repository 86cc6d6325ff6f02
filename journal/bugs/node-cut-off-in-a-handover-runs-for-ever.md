# A node that was cut off in a handover never stopped its tasks

**Found by** a model that tested [the wait for a next leader](../waiting-for-a-leader.md). No release had the bug.

**How it showed.** A leader was drained, and the node that had the tasks lost its network meanwhile. It still read its input and ran the code's side effects 45 s after the next attempt began. It committed nothing.

**Cause.** Tasks between leaders wait without limit for an election, and a node took a controller whose pulse it had not seen for one that was gone. A node that is cut off sees no pulse either.

**Fix.** A vacancy counts only while the store answers, or while most electors say that they have lost the controller too. A node that is no elector asks them, if it has such tasks and its store is silent. The store's word alone would not do, since an election also waits for a store that hangs. Any one peer's would not do either, since two nodes can be cut off together.

**Test.** `SlowHandoverTest.tasksThatAreCutOffInAHandoverStop` failed without the fix. `tasksOnANodeThatIsNoElectorWaitForAnElectionToo` checks that tasks still wait where they should.

**Cost.** If the controller dies and the store hangs during a handover, and too few electors are left to agree, the pipeline restarts, as in 0.7.0. That is always so with two nodes.

A leader that is cut off together with its tasks has [its own entry](cut-off-leader-runs-its-tasks-on.md).
