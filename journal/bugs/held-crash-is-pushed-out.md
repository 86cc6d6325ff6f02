# A hold did not keep all that it covered

This also covers `hold-loses-last-state-of-a-gap`.

**Found by** the tester of the operator's tools, a model.

**How it showed.** Eight later crashes deleted the evidence of a held one. And the state of a cancelled pipeline that recorded nothing went after one retention, though a hold stood.

**Cause.** Neither the manifest's limit on crashes nor the collector asked about holds.

**Fix.** The limit passes over held crashes. A hold on the future could then keep a crash loop's every restart, so beyond 32 the later repeats of one crash go. The last snapshot stays while any hold stands.

**Tests.** All three of `HoldTest` failed first, as with "could not find the following elements: [1L, 2L]" and "Expecting empty but was: [Epoch[number=1".

**What failed on the way.** A tester, a model, saw that crashes whose messages vary would grow without bound. There are now at most 64. `aHeldCrashLoopWhoseCrashesAllDifferIsBounded` was written with that mend, and was not seen to fail.

**Cost.** The held evidence and state stay in the store.
