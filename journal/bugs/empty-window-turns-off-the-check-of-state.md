# An empty window turns off the check of state

**Found by** a tester of the operator's tools, a model, with `empty-window-turns-off-the-check-of-state.sh`.

**How it showed.** A script swapped two sums, and also changed the size of a window that was empty. `try` and the `repair` of an ended pipeline then corrected a right row.

**Cause.** `CapturedMeanings.againstTrial` left the objection to the trial if any operator's types were unfit, but the trial objects only to those that have state.

**Fix.** Both ask `UpgradeCheck.refusalOfTrial`.

**Test.** `UnsoundTrialsIT.aChangeToAnEmptyWindowHidesNoOther`, which failed before. There was no time for ten runs.

**Cost.** None.
