# A light pipeline restarted while its output was away

**Found by** `faults/run pressure crowd --seed 4`, in [a crowd with one bad server](../a-crowd-with-one-bad-server.md).

**How it showed.** Seven of 100 pipelines, with five records a second each, restarted because the server of their only output was bad for three minutes.

**Cause.** No epoch ends while the output lacks eight, but tasks go on staging. To bound that, the leader rolled the open epoch back after 30 s, however small it was.

**Fix.** An open epoch of under 100,000 events now waits for up to ten minutes. It is still rolled back after 30 s if it grows past that, if the store is full, or if a drain, an upgrade or a rescale waits for it. Having the sources pause would need no such numbers, but it is a change of protocol.

**Test.** `AbsentOutputTest` failed without the fix.

**Cost.** Such an epoch may stage what 100,000 events make, and is as long as the wait.

**Later.** A tester found that `stop` then took 30 s while the output was away, where it had taken 3. A stopped pipeline no longer waits, and `AbsentOutputTest.aStopDoesNotWaitForTheOutput` failed without that.
