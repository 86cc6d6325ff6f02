# The first upgrade from 0.2.0 prolonged state

**Found by** the independent check in `upkeep/`, a model.

**How it showed.** A count whose key had a timer was counted on after it should have expired.

**Cause.** A plan of 0.2.0 has no lifetime, so the upgrade took expiry for new.

**Fix.** The command takes the lifetime from the old jar, and commits the state once more under the old plan with that lifetime. Tasks and replays then see an ordinary upgrade.

**Test.** `UnstatedLifetimeTest` has the plan and the rewrite. Only the script, which needs 0.2.0, runs the command.

**What failed on the way.** A new field in the plan would need level 6, and a store of 0.2.0 begins at level 5.

**Cost.** That one upgrade stops the pipeline while the state is copied, and adds an epoch with no events.
