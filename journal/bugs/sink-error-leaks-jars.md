# A sink that threw an error left its jar behind

**Found by** the independent check in `protocol/`, a model.

**How it showed.** A sink's static initializer failed. The leader tried again every second, and each try left a copy of the jar on the node's disk.

**Cause.** The jar was given back only after an exception, and `ExceptionInInitializerError` is none.

**Fix.** `Endpoints` and `LoanedCode` give it back after any throwable. That came with f887736e, in the first landing.

**Test.** `LoanedCodeTest.aSinkThatThrowsAnErrorAsItOpensGivesItsJarBack`, written in the second. With the fix taken out, it failed with `Expected size: 1 but was: 3`.

**What failed on the way.** The fix first landed with no test and no entry here.

**Cost.** None.
