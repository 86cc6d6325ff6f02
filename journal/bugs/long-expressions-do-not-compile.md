# Long expressions did not compile

Script: `functions/long-expressions-do-not-compile.sh`.

**Found by** the independent check of functions, a model.

**How it showed.** A sum of 200 columns was refused, and a long `CONCAT` crashed.

**Cause.** The Java compiler ran out of stack, a method had too many parameters, and `GREATEST` grew with the square of its arguments.

**Fix.** The compiler has a deep stack, long lists go in an array, and a long `GREATEST` or `LEAST` stays a call.

**Test.** `ExpressionsTest`.

**What failed on the way.** Nothing.

**Cost.** None.
