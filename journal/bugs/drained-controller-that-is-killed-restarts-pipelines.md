# Killing a drained controller restarted its pipelines

**Found.** A tester, a model, killed the controller as soon as `drain` had said that it could be stopped.

**Cause.** Heartbeats named a leader only once it had read the manifest. So the next controller took the pipeline for vacant, and appointed a rival. By then the first had taken the baton, and the rival could only restart.

**Fix.** Heartbeats also name leaders that have yet to write, and a controller fills no vacancy while a living node has one. It does not adopt such a leader, since a replaced controller may have appointed it.

**Test.** `SlowHandoverTest.aDrainedControllerMayBeKilledAtOnce` failed at 3 of its 13 delays without the fix.

**Cost.** If that leader gives up, the pipeline has waited for its load in vain.
