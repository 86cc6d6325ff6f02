# A table in a static field was copied for each record

**Found by** a fixer and a tester, both models, as what [an earlier fix](table-in-a-record-is-copied-for-each.md) left. It was a regression from 0.3.0.

**How it showed.** Records pointed to a static map of 200,000 rates in another class, and the pipeline crawled. So it did with a captured map of small maps, array of numbers, or map in an `AtomicReference`.

**Cause.** A fork knew only the captured collections that had over 1,000 entries of their own.

**Fix.** `HeldByCode` measures what functions captured in depth, and looks into arrays and references. `StaticFields` lists the static fields of the classes that the functions name. A large collection in a record is shared if one of those fields leads to it.
Only initialized classes are asked, so no code runs early, and a table that is loaded later is found. A captured array that is blank may be a buffer, and is still copied.

**Test.** In `ForkedPartsTest`, `aTableInAStaticFieldOfAnotherClassIsShared` and `soIsACapturedArrayOrNestedTable` failed first. `lookingForTablesInitializesNoClass` and `aBlankBufferIsNoTable` hold the other side.

A tester of clients, a model, found two relatives: `table-of-numbers-is-copied-for-each-record.sh` and `process-copies-a-captured-table.sh`. So very long arrays and buffers that the code holds are tables even if blank, and results of `process` share tables too.
The tests are `soAreAModelsWeights` and `SharedObjectsTest.aCapturedTableInAResultIsNotCopied`. To count numbers in every inner object would have shared a record's own payload.

**Set aside.** To search the fields only now and then, and remember the finds, would be cheaper. But a replay starts without that memory.

**Limits.** A captured table that is filled after `define`, or one that lies over 300 objects behind a static field, is still copied. The answers are right, but slow.

**Cost.** To define a fork reads up to 300 class files. If those have static objects, each collection in a record is measured, and a large one is searched for. It was not measured.
