# Credit deadlocked when a pipeline started with a backlog

Scripts: `operators/restart-deadlocks-on-a-backlog`, `operators/table-from-same-input-hangs`, `protocol/first-batches-deadlock` and `load/timers-missed-after-restart`.

**Found by** the independent checks of operators, of the protocol, and of operators under load. Each was a model.

**How it showed.** After a start with a backlog nothing moved again, and `status` said that the pipeline was running. In the last script nothing hung, but after a restart one ordered file was handled with the old watermark, and due timers were moved instead of fired.

**Cause.** A `process` set records aside, and granted no credit for them, until every one of its channels had spoken. A source that ran out of credit parked without having spoken on its other routes, and a table's tasks had nothing to say until they heard from that source. The wait was made only if the plan had at most one partition, and the plan has the files of the day of submission, so it was missing where files had since been deleted.

**Fix.** A source says on every channel that it is awake before it handles its first lines, and one with nothing to read speaks after its first look. The task waits only for the channels of the source that it paces, and only while no other of them is known to have input. It does so whatever the plan says. So the wait depends on nothing that needs credit.

**Test.** `IdlenessTest.anInputThatFeedsATableAndItsReaderDoesNotWaitForItself` hangs on 0.3.0. `InboxTest` has the wait itself.

**What failed.** Nothing that was built. Speaking on every channel at the very start was ruled out on paper: tasks with no partition would then count as having input, and the records would go through uncut.

**Cost.** One empty batch on each channel at a start. Not measured.
