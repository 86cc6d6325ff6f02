# Two reads with different options were taken for one

**Found.** The independent check of SQL's queries, a model, found it with `options-hint-reads-the-other-table.sh`. The checks of functions and of use in the field, also models, found it with `options-hint-reads-the-wrong-folder.sh` and `hinted-topic-is-never-read.sh`. One input's rows came twice, and the other was never read.

**Cause.** Equal steps are run once, and a scan was known by its table's place in the script, without its options.

**Fix.** `StepIdentities` knows a scan by its whole table. It also tells apart two functions that had one name in turn, and a DECIMAL literal from a DOUBLE with the same text. Those two were seen by reading, and have no test.

**Test.** `SharedStepsTest.aHintedReadHasItsOwnRows`, which was written after the fix, and fails on 0.5.0.

**Cost.** No format changes. Speed was not measured.
