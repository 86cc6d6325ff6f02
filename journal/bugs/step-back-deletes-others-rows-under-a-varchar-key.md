# A step back deleted too much under a `varchar` key or a trigger

**Found by** the tester of the last landing's fixes, a model. [A fix for trimmed keys](step-back-misses-a-key-that-the-table-trims.md) caused it, and no release had it.

**How it showed.** The key was a `varchar(20)`, and somebody had deleted one of the pipeline's rows. `--tables rewind` then deleted every row of other writers. Where a trigger put keys in lower case, it deleted all the earlier rows and added them again, without their other columns and their children, or failed on a key with two spellings.

**Cause.** Any missing key was taken for a trimmed one, so all keys were compared. That relies on the staging table to merge a deletion with the row that follows it, and no trigger runs there.

**Fix.** That part of the commit is undone, so the older bug is open again.

**Test.** `RewindIT.aKeyThatSomebodyHasDeletedCostsNoOtherWriterItsRows`, for both kinds of table.

**What failed on the way.** Nothing.

**Cost.** Only the older bug.
