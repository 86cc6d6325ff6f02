# Logs could wait for a whole backlog

**Found by** the check of promises, as a lead of the second tester of the core, a model. There is no script.

**How it showed.** Logs were pending for 43 s on a directory store, so one kill made four or five gaps.

**Cause.** After a slow checkpoint, logs wait from each barrier until its commit. In a backlog the next barrier comes with that commit, and the queue was told only of the barrier. So logs got no turn, and the attempt's quickest commit was never learnt.

**Fix.** A barrier also says that the epoch before it has committed.

**Test.** `OverlappingEpochsTest`. Before the fix, only the first epoch's logs had landed after four epochs.

**What remains.** While checkpoints stay slow, a node starts only one object of logs at each commit, so captures may still fall behind. The check was not run again.

**Cost.** That object shares the link with the next checkpoint, until it lands or is aborted. Not measured.
