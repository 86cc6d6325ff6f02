# A refused upgrade restarted the pipeline a dozen times

**Found by** an independent check of the fixes to upgrades after release 0.7.0, a model.

**How it showed.** The leader cut a barrier for an upgrade, found held records in its snapshot, and rightly refused. The pipeline then restarted 11 to 13 times in 3 s, each time "to be upgraded".

**Cause.** `MovePolicy` awaits an upgrade for 3 s after it was last asked about, so as to outlast a client's retries. Nothing told it of a refusal. Such late refusals were rare until held records became a reason for one.

**Fix.** The policy forgets an upgrade that is refused or outdated.

**Test.** `HeirsTest.anUpgradeThatIsTurnedDownWhileItWaitsRestartsNothingMore` reached attempt 13 before the fix, in place of 2.

**Cost.** None. The barrier that shows the held records still costs one restart, with no rollback.
