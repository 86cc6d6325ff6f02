# The kit passed a sink that stops at every fork

**Found by** the check of going back, a model. No release had it.

**How it showed.** A `BatchSink` that did not note an epoch with no parts passed `SinkKit`. In a cluster it would seem to have lost a fork's first epoch.

**Cause.** The contract changed, and the kit did not.

**Fix.** The kit's second publisher begins with such an epoch.

**Test.** `SinkKitTest.aMistakeIsCaught`, with `PASSES_OVER_AN_EMPTY_EPOCH`.
