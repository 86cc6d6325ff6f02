# An upgrade gave one query another's state or position

**Found.** The independent check of SQL's queries, a model, found it with `new-insert-takes-anothers-state.sh`, and the check of use in the field, also a model, with `added-insert-doubles-an-old-output.sh`.

**Cause.** Operators and inputs with one name are numbered in the script's order. The upgrade compared only what an operator does, since its filters may change.

**Fix.** `ScriptWiring` compares what feeds what in both versions, from the `script/plan.txt` that jars of 0.5.0 have too. It refuses an upgrade in which a query moves to another operator or input, or in which two alike namesakes both get other rows. `NAME('x-window-2')` keeps a number, so that an earlier INSERT can go.

**Options.** Names made from meanings would change with each filter, and would rename all of 0.5.0's state. Names taken from the running version would make a jar depend on more than its script, so `replay`, `try` and kept tests would name operators otherwise than production. Neither was built. So these edits are refused, with a way to write them, and the state is not moved.

**Test.** `RandomEditsTest`, and a case of `ScriptUpgradeTest`. They were written with the fix, and then run on 0.5.0. The seeds showed that the first fix missed a case: removing or adding the first of two INSERTs that share an operator renames it, and the `--drop` that is then asked for emptied the other's state.

**Cost.** An edit to the filters of two alike namesakes at once needs `--keep-state`. The form of EXPLAIN is now fixed.
