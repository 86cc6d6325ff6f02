# A rollback in place can leave no trace

**Found by** the check of the promises, by a model, among the limits of the design.

**What was mended.** An at-least-once output kept no notes of commits, though its place could. It now keeps those that show how far followed files were read.
`FamilyPlacesTest.aTableShowsThatARollbackLostAFileWhichGaveNoOutput` has that case. It costs a write of a mark for each epoch that reads on in a followed file.

**What can't be.** Take a pipeline whose sinks can't be read, and these two histories:

1. Its nodes are killed at time T, and lose their disks.
2. A snapshot of the volume is taken at T. A file comes, is read and published, and is deleted. The nodes are killed and lose their disks, and the volume is rolled back.

A new node can read the store, its own disk, the inputs and the clock. The store has the same bytes, inodes and times in both, since that is what a rollback means. The disk is empty in both, and the input has the same files.
The folder's time of change may differ, but so it does after any hidden file, and a bucket has none. Reprise may not write to an input. So a node does the same in both histories.
If it goes on, the second loses a file unnoticed. If it waits, the first needs an operator after an ordinary loss of nodes' disks, which are only caches. Only whoever rolled the volume back knows, and `reprise restore` is how they say so.

`AwaitedRestoreTest.aNodeThatJoinsLateStopsAPipelineThatWasRolledBackOnce` is the case. With every note out of reach the pipeline commits on, and it stops as soon as one disk comes back. This argument has had no independent check.
