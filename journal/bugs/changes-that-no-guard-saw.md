# Three kinds of change that no guard saw

**Found by** the independent check of what a Java pipeline computes (`dataflow/`), a model. Two of them were its leads.

**How it showed.** A change to an Avro `fixed` reached other branches (`change-to-avro-fixed-reaches-other-branches.sh`). A change to a list that a record's constructor had made was not stored. A session's late record had the gap function's changes.

**Cause.** `Mutability` called a `fixed` constant. `SavedState` asked another question than the rest of the engine, and sessions lacked a line that windows had.

**Fix.** All three are seen under `Rule.HIDDEN_CHANGES`. A task takes the `PartReaders` of its log's rules, so old captures replay as they were.

**Test.** `HiddenChangesTest`. The first two cases were seen to fail before the fix. The third was written after it.

**What failed on the way.** Calling the conversion mutable would also have changed the copies that every version of the rules makes.

**Cost.** Records with a `fixed` are witnessed. A window's totals that hold one are copied under all rules, so an old capture whose merge changed such bytes in place would diverge.
