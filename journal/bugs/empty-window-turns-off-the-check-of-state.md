# An empty window turns off the check of state

**Found by** a tester of the operator's tools, a model.

**How it showed.** If the code changes an empty operator in a way that its state would not survive, `try` and the `repair` of an ended pipeline don't check what the other operators' state means, and can give wrong corrections. Start before there was any state.

**Cause,** from reading the code. `CapturedMeanings.againstTrial` checks nothing if any operator's types are unfit, and the trial objects only to those that have state.

**Still open.** No fix was tried. It was found minutes before the last landing, too late to try a stricter check for false refusals.

**Test.** `faults/known/trials/empty-window-turns-off-the-check-of-state.sh`.
