# A dead node's hidden copies stayed in an output directory for good

Script: `purge-leaves-hidden-copies.sh`. A tester of the operator's tools, a model, found it.

**Cause.** Only a later publication to the folder deleted them.

**Fix.** The leader deletes a directory's hidden copies when the pipeline ends, or leaves that folder.

**What is left.** A stopped pipeline's copies stay until it publishes again or ends. Deleting them sooner is not safe for a leader that may have been replaced. On S3, the bucket's lifecycle rule aborts them.

**Test.** `WaitingOutputTest.theCopiesThatADeadNodeLeftGoWhenThePipelineLeavesAFolderOrEnds`.

**Cost.** None.
