# Draining a leader restarted its pipeline, or stopped its commits

**Found by** a model that read the code (K12), and one that tested moves.

**How it showed.** A drain cost a restart just after slow records, or if two followed files looked like one. If an output was catching up, the other outputs got nothing until it had.

**Cause.** Only the leader knew how many epochs were still to be short, and which files the attempt had begun with. And it sent no more barriers once it was ready to go, but went only when everything was published.

**Fix.** The next leader works both out. The baton has the attempt's first epoch. Files that look like one in a committed epoch have passed the check, so the attempt began with them. That waits for feature level 8. A leader that is leaving begins no further epoch of an output that is far behind, and goes between two calls.

**Test.** `SlowHandoverTest.aLeaderIsDrainedWithNoRestartJustAfterSlowRecordsAndTheNextIsAsCautious` and `SeparateOutputsTest.norDoesOneThatCatchesUpWhileTheLeaderIsDrained` failed without the fix. `Followers` checks each commit as a next leader would.

**Cost.** None that we know of.
