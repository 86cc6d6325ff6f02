# A pipeline closed its node's log

**Found by** the independent check in `stress/`, a model.

**How it showed.** A function printed through a writer on `System.out`, in a try with resources. The node logged nothing from then on.

**Cause.** `System.out` was the process's standard error itself, and closing the writer closed that.

**Fix.** Both standard streams only flush when they are closed.

**Test.** `TerminalTest`.

**What failed on the way.** Nothing.

**Cost.** None that we know of. Not measured.
