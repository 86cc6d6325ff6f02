# A repair can't pass an outage that 0.3.0 turned into dead letters

**Fixed after 0.4.0.** A recorded failure keeps its rule, unless `--answers` replaces it. `EarlierReleasesTest` has the case. What follows was written while it was open.

- **Found by** a tester of fixes, a model, in landing 5.
- **How it shows.** `try` and `repair` throw `LookupFailed` at that epoch, and repair nothing.
- **Cause.** [Our fix](lookup-outage-makes-dead-letters.md) caused it. Changed code runs by this release's rules, and gets production's recorded failure.
- **Not mended.** No code was tried, as there was no time left for a fix and its tester. The fix stays, since this loses nothing. The old rule could be kept for a failure that was recorded under it.
- **Test.** The case, which is expected to fail.
