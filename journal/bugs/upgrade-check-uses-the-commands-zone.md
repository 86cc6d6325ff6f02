# The upgrade check compared keys in the command's zone

**Found by** the tester of the operator's tools in the third landing, a model.

**How it showed.** The nodes were in Tokyo and the shell in UTC. The key was a day by `java.sql.Date`, which the new code took in UTC. The upgrade was accepted, and records met another day's state.

**Cause.** The JDK's own code reads the JVM's zone. Replays [install production's](repair-in-another-zone.md), but `DryRun` did not.

**Fix.** It does too. The waiting thread takes the turn, so code that hangs does not keep it.

**Test.** `UntriedUpgradeTest.keysAreComparedInTheNodesZoneAndNotTheCallers` failed first, with `Expecting code to raise a throwable`.

**What failed on the way.** Nothing.

**What remains.** By reading, a zone that only a lookup's client sets is not given to the check. That was not tried.

**Cost.** A program that calls the client and is in another zone than the nodes has theirs while the check runs.
