# A table that a record held directly was copied for each record

**Found by** a tester of fixes, which is a model, with `table-in-a-record-is-copied-for-each.sh`. Release 0.3.0 copied no collections at a fork.

**How it showed.** Records pointed to one map of 200,000 rates, which both branches only read. The pipeline handled 50 to 100 records a second.

**Cause.** A collection that a record holds directly counts as its own at any size, since [a branch once saw another's change to one](fork-still-shares-a-list.md).

**Fix.** When a fork is defined, `CapturedTables` finds the collections of over 1,000 entries that its operator's functions hold. No record exists yet, so they are no record's own, and the fork shares them.

**Test.** `ForkedPartsTest.aTableThatAFunctionCapturedIsNotWalked`, which failed first. `aCapturedListThatIsFilledForEachRecordIsNoTable` holds the other side.

**Set aside.** To share every large collection would bring back the wrong answer for a record's own long list. To remember what earlier records brought [broke replay](large-part-is-shared.md).
To read the static fields of the classes that a function names would initialize them before the code does.

**What was left** until [landing 4](static-table-is-copied-for-each-record.md). A table that is loaded later, or is a static field of a class other than the record's or the outermost one around that, is still copied. The answers are right, but slow.
A tester's `captured-array-or-nested-table-is-copied.sh` shows a relative, which is open too: a captured map of small maps, array of numbers, or map in an `AtomicReference`.

**Cost.** To define a fork looks at up to 20,000 objects. It was not measured. A branch that changes a captured table changes it for the others, as it would a constant.
