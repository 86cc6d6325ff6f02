# A repair can't pass an outage that 0.3.0 turned into dead letters (open)

- **Found by** a tester of fixes, a model, in landing 5.
- **How it shows.** `try` and `repair` throw `LookupFailed` at that epoch, and repair nothing.
- **Cause.** [Our fix](lookup-outage-makes-dead-letters.md) caused it. Changed code runs by this release's rules, and gets production's recorded failure.
- **Not mended.** No code was tried, as there was no time left for a fix and its tester. The fix stays, since this loses nothing. The old rule could be kept for a failure that was recorded under it.
- **Test.** [The case](../../faults/known/admin/repair-cannot-pass-an-outage-of-0.3.0.sh), which is expected to fail.
