# A repair empties an operator that was renamed since

**Found by** a tester of the operator's tools, a model.

**How it showed.** `repair` from before an upgrade that renamed an operator starts that operator empty, and can make right rows wrong. Start before it had state, or after the upgrade.

**Cause,** from reading the code. `CapturedMeanings.againstTrial` takes every operator that the code lacks for one that may be dropped.

**Still open.** No fix was tried. It was found minutes before the last landing, too late to try a stricter check for false refusals.

**Test.** `faults/known/trials/repair-empties-an-operator-that-was-renamed-since.sh`.
