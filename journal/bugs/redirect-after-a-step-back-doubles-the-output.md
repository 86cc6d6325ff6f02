# A redirect after a step back doubled the output

**Found by** the tester of the core in the fourth landing, a model. Release 0.5.0 has it too.

**How it showed.** An output's folder was gone, with an epoch waiting. A step back to a new folder and a `--redirect`, in one command or two, gave that folder the waiting records twice with no `--republish`.

**Cause.** The checks asked only what the new place had already had, and not what a redirect would take there.

**Fix.** `UndoneRedirects` refuses a step back or a redirect that would take an undone epoch to a place where its records are made again.

**Test.** `StepBackPlacesTest.undoneEpochsAreRedirectedOnlyIfRepeatsAreAllowed`, seen to fail.

**What failed on the way.** Nothing.

**Cost.** An epoch's size counts all its outputs, so an undone epoch with records only for another output is refused too.
