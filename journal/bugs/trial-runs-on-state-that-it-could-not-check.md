# A trial runs on state that it could not check

**Found by** a tester of the operator's tools, a model.

**How it showed.** `try` and the `repair` of an ended pipeline run Java code whose keys have changed behind a new step, though `upgrade` refuses it, and can give wrong corrections. Start before there was any state.

**Cause,** from reading the code. A trial does not ask for `StateMeaningCheck.refusalUnlessTried`, as an upgrade does.

**Still open.** No fix was tried. It was found minutes before the last landing, too late to try a stricter check for false refusals.

**Test.** `faults/known/trials/trial-runs-on-state-that-it-could-not-check.sh`.
