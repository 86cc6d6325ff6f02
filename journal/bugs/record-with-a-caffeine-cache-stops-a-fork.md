# A record that pointed to a Caffeine cache stopped a fork

**Found by** a tester of fixes, which is a model, with `record-with-a-caffeine-cache-stops-a-fork.sh`. Release 0.3.0 runs it rightly.

**How it showed.** The first record threw `UnsupportedOperationException`, at every attempt. So did such a result of `process`, as its fixer found.

**Cause.** To measure an inner object, a copy walks its collections, and Caffeine's write buffer has no iterator. A table that another thread changes could throw in the same way.

**Fix.** An inner object that can't be walked counts as large, and so is shared.

**Test.** In `ForkedPartsTest`, `anObjectThatCannotBeWalkedIsShared` and `andAProcessMayEmitIt` failed first with that exception.

**Cost.** Such a record throws and catches an exception at each fork. It was not measured.
