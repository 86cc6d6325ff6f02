# A script's state expired while a lookup waited

**Found.** A tester, which was a model, locked a table for 15 s under a lookup join. The count behind it, with a lifetime of 6 s, began again. Release 0.7.0 did so too.

**Cause.** The clock stands while a task is blocked. But a task waits for its lookups by parking, as an idle one does, and each wake-up passed for progress.

**Fix.** That wait counts as a block, and only an answer or an event ends it.

**Test.** `StandstillsTest.theClockStandsWhileALookupWaits`. We saw only a first form of it fail, which could not have passed, so the evidence is the tester's script.

**Cost.** State lasts longer by the time in which no lookup was answered for over a second.
