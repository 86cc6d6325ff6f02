# A repair empties an operator that was renamed since

**Found by** a tester of the operator's tools, a model, with `repair-empties-an-operator-that-was-renamed-since.sh`.

**How it showed.** `repair --apply` from before an upgrade that renamed a window started it empty, turned a right total of 200 into 100, and exited with 0.

**Cause.** A trial took every operator that the code lacks for one that may be dropped.

**Fix.** `UpgradeCheck.refusalOfRenaming` objects if an operator with state is gone and another is new. Either alone is still run, as the manual says. Handing the state over would be a guess, which an upgrade does not make either.

**Test.** `UnsoundTrialsIT.aRenamedOperatorStartsEmptyOnlyOnRequest`, which failed before. There was no time for ten runs.

**Cost.** Code that drops one operator and adds an unrelated one needs `--keep-state` for the new one.
