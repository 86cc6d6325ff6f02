# A trial runs on state that it could not check

**Found by** a tester of the operator's tools, a model, with `trial-runs-on-state-that-it-could-not-check.sh`.

**How it showed.** `try --corrections` and the `repair` of an ended pipeline ran Java code whose keys had changed behind a new step, which `upgrade` refuses, and corrected a right line.

**Cause.** A trial did not ask for `StateMeaningCheck.refusalUnlessTried`.

**Fix.** It does, as an upgrade and the repair of a running pipeline did already.

**Test.** `UnsoundTrialsIT.keysBehindANewStepNeedTheirUsersWord`, which failed before. There was no time for ten runs.

**Cost.** Those two commands need `--keep-state` wherever `upgrade` does, even for a harmless change. An operator whose keys come from a window is the common case.
