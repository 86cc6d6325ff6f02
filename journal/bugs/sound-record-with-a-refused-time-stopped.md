# A sound record stopped its pipeline, since it had the time of one that was set aside

**Found.** A tester, which was a model, found it in the mends of the wrong zones, before any release had it. A meter whose clock was fast sent the next report's time early. That was refused and set aside. When the time came, the other meters' reports were refused too.

**Cause.** A refused record stays refused when the clock has reached it. The source knew it by its time alone, from the input's last crash, and heeded that crash for good.

**Fix.** Only a crash that no commit has got past counts, and the source asks the manifest again before it refuses.

**Test.** `ClockLeapsTest.aSoundRecordMayHaveTheTimeOfOneThatWasSetAside` failed without the second half. The tester's script covers the first half, but takes eleven minutes and is not in CI.

**Cost.** One more read of the manifest before such a refusal.
