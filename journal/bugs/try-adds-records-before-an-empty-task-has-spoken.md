# A trial does not pace records that it adds before an empty task has spoken

**Fixed** in landing 5.

**Found by** a fixer, a model, who ran `RealRunTest` with random stalls in every task, to see whether it could fail by chance. One run of eight did, in `a=quiet 15,least=90 > a=quiet 15` at parallelism 2. So did one run of twelve with no stalls, on busy cores.

**How it shows.** One ordered file is read at a parallelism above 1, and a fix lets through records that production filtered out. Just after a start or a restart, those records find an old `state.watermark()` in the trial, and timers that are due before them fire late or not at all. So the corrections differ from a real run of the fix.

**Cause.** A paced task's records wait until the source's other tasks have said that they have nothing to read. A batch with only a watermark does not wait, and is logged with the watermark that those tasks still hold back. The trial put the added records in that batch, under that watermark. It left such tasks out only where the fix needed finer cuts than production's.

**Fix.** `RecordedMerge` also leaves them out for a batch that begins with an added record, if its channel is the only one with input. A trial that adds no record is as before.

**Test.** `RealRunTest.recordsThatAFixAddsBeforeAnEmptyTaskHasSpokenArePaced` holds the empty task back until the file has been read. Both of its cases failed before. Of random fixes of a filter, with stalls and restarts, 2 of 25 failed before, and none of 100 after.

**What failed.** Only delaying the empty task showed nothing. The test's file soon has a record that passes the filter, and all later batches wait behind that one.

**Not tried.** A followed file that wakes has a like wait, for the grace of the idle tasks. Records that a fix adds during that grace may have the same fault.

**Cost.** None.
