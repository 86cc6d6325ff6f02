# A leader's pause restarted Java pipelines for nothing

**Found by** the check of SQL's expiry, a model, before any release had it.

**How it showed.** After a pause of 3 s, a Java pipeline with clock timers lost its open epoch and restarted.

**Cause.** The restart lets a script's clock leave the pause out. It was made for any pipeline with clock timers, though those of Java go by the wall clock.

**Fix.** Only scripts restart.

**Test.** `FailoverTest.aStallRestartsOnlyAScriptWithClockTimers`.
