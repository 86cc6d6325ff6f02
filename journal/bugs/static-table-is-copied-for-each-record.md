# A table in a static field was copied for each record

**Found by** a fixer and a tester, both models, as what [an earlier fix](table-in-a-record-is-copied-for-each.md) left. It was a regression from 0.3.0.

**How it showed.** Records pointed to a static map of 200,000 rates in another class, and the pipeline crawled. So it did with a captured map of small maps, array of numbers, or map in an `AtomicReference`.

**Cause.** A fork knew only the captured collections that had over 1,000 entries of their own.

**Fix.** `HeldByCode` measures what functions captured in depth, and looks into arrays and references. `StaticFields` lists the static final fields of the classes that the functions name. A large collection in a record is shared if one of those fields leads to it.
Only initialized classes are asked, so no code runs early, and each is read once. Only final fields and unchangeable collections are followed, so it does not matter when. A captured array that is blank may be a buffer, and is still copied.

**Test.** In `ForkedPartsTest`, `aTableInAStaticFieldOfAnotherClassIsShared` and `soIsACapturedArrayOrNestedTable` failed first. `lookingForTablesInitializesNoClass` and `aBlankBufferIsNoTable` hold the other side.

A tester of clients, a model, found two relatives: `table-of-numbers-is-copied-for-each-record.sh` and `process-copies-a-captured-table.sh`. So very long arrays and buffers that the code holds are tables even if blank, and results of `process` share tables too.
The tests are `soAreAModelsWeights` and `SharedObjectsTest.aCapturedTableInAResultIsNotCopied`. To count numbers in every inner object would have shared a record's own payload.

**What the fix broke.** Its first form searched all static fields for each record, to find tables that are loaded later. A tester of fixes, a model, showed that a record which the code kept for debugging was then shared, and diverged in replay,
and that the search was slow behind a large enum. It was taken out, with its test's line for a late table. The tester also showed that a blank array of three dimensions was shared, and that the check for blanks doubled a huge array in memory.
`aRecordsOwnTableIsStillCopiedIfAStaticFieldKeepsIt` and `norIsABlankImageATable` failed first.

Its scripts were `record-kept-in-a-static-field-diverges`, `fork-searches-static-fields-for-each-record`, `blank-buffer-of-three-dimensions-is-shared` and `captured-array-is-doubled-in-define`.

**Limits.** A captured table that is filled after `define` is still copied, and so is one behind a field or a map that can change, as `late-table-is-copied-for-each-record.sh` shows. The answers are right, but slow.

**Cost.** To define a fork reads up to 300 class files. If those have static objects, each collection in a record is measured. It was not measured.
