# A function in no package crashed the compiler

Script: `functions/function-in-no-package-crashes-the-compiler.sh`.

**Found by** the independent check of functions, a model.

**How it showed.** It ended with a report of a bug.

**Cause.** Java can't name such a class from a package.

**Fix.** The script's class then has no package either.

**Test.** `ExpressionsTest`.

**What failed on the way.** Nothing.

**Cost.** None.
