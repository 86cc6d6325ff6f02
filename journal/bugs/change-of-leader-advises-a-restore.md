# A change of leader advised a restore

**Found by** a model that [pushed the fleet](../the-fleet-at-its-limits.md#an-independent-push).

**How it showed.** Fifteen pipelines said that an output had an epoch which their store did not commit, and advised a restore that would have repeated output. It cleared by itself.

**Cause.** A leader judged an output's newest epoch by the history that it had when the call began. We first blamed a replaced leader, but in the log that we read it was the new one. That starts to publish as soon as it has read the manifest, and the old one commits and publishes until it is fenced.

**Fix.** Before it calls a later epoch foreign, `CommittedParts` reads the manifest afresh. If that has the epoch, at the same time, the call fails with "another leader has meanwhile given" it, and is tried again as before. The same goes for a sink that passes over an epoch which the manifest says is out, since the notes that would excuse it may have been collected. `RestoreGuard` already read afresh.

**Test.** `StatusInAChangeTest.aLeaderThatFindsAnotherLeadersEpochInItsOutputAdvisesNoRestore` stalls the new leader's fence in the simulation. Without the fix it gave the fleet's message.

**Cost.** One read of the manifest for each refusal.
