# Three regressions of sources

The second check of the core, a model, found these. Fixes of this round had caused them all.

| Script | Cause | Fix | The test's failure before it |
|---|---|---|---|
| `blank-line-ends-the-grace` | A blank line woke all of a task's partitions, and only its own went back to being idle. The next record then started no grace. | All that such a read woke is idle again at once. | `FollowedFolderTest.aBlankLineLeavesIdleFilesTheirGrace`: `Expecting empty but was: [0]` |
| `rate-is-off-for-a-new-file`, and the clients' `rate-lapses-for-a-new-file` | A task with no partition had no limit, and the listing for a barrier could give it one. | The rate is shared again after that listing. | `IdlenessTest.aFileThatIsFoundAtABarrierKeepsToTheRate`: `1000 to be less than 100` |
| `other-inputs-time-refuses-new-file` | A new file's first record was compared with its consumers' watermark, which may be another input's. | Before it refuses such a record, the task reads its own input's watermark from the last commit. | `FutureRecordTest.aNewFileFollowsItsOwnInputAndNotAnother`: `is in the future` |

An input whose future times are not yet committed can still restart once for the last.

**Cost.** A read of no records, in a task that is wholly idle, logs two entries for each of its partitions. Not measured.
