# A deleted file took its watermark with it

**Found by** the second tester of the core, a model.

**How it showed.** One task followed two files. The one that was ahead was deleted once committed, and the other then fell idle. The deleted file's windows stayed open until more input came.

**Cause.** With all its partitions idle, a source task takes the highest watermark of those that it still has.

**Fix.** An idle source tells its consumers the highest watermark that it has ever had. After a restart, that includes the snapshot's last watermark, if no remaining partition has reached it.

**What was set aside.** Raising the task's own watermark would make replays diverge, since a log's header has only the partitions that remain. What a channel says is recorded by its consumer, so this needs no rule.

**Test.** `IdlenessTest.aDeletedFileLeavesItsWatermarkForWhenTheRestAreIdle`, with and without a restart. Both "timed out after 20 seconds" before the fix.

**Cost.** None is expected. Not measured.

## Bugs of the fix

The third landing's tester of the core, a model, found both.

| Script | Cause | Fix | Test, and how it failed first |
|---|---|---|---|
| `last-deleted-file-takes-the-watermark` | A task said nothing once its last file had gone. | It speaks if it has ever had a partition in the attempt. If no task has any, the first one speaks. | `IdlenessTest.soDoesItIfAllFilesGoAtOnce` timed out. |
| `try-forgets-a-deleted-files-watermark` | What the source said is in no log of its own, so a trial with another lag left it out, and withdrew right windows. | Production and a trial share `IdleWatermark`. | `QuietSpellTest.aDeletedFileLeavesItsWatermark` found withdrawals. |
