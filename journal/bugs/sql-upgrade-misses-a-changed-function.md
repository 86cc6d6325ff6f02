# Nothing noticed that a script's function had changed

**Found.** The independent check of what the documents admit, a model, found it with `apply-ignores-a-fixed-function.sh`, `sql-upgrade-misses-a-changed-function.sh` and `sql-upgrade-accepts-an-unreadable-accumulator.sh`.

**Cause.** A script's digest covered only its text, and an operator's meaning only its functions' names.

**Fix.** The digest covers the jars. Each part lists the functions that its meaning depends on, and `ScriptCode` compares their code in the two jars, so this works against a jar of 0.5.0 too. Comparing whole jars would have refused a fix to any other function. A class or file whose name the function computes is not seen.

**Test.** `FunctionUpgradeTest`, written with the fix and then run on 0.5.0. `PipelineFileTest` uses a new method, and so was not run there.

**Cost.** A refactoring of such a function needs `upgrade --keep-state`. A script's digest now ends with the compiler's revision, so `apply` of 0.5.0 takes it for other code.
