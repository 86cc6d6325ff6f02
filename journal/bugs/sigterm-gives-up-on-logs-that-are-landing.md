# `SIGTERM` gives up on logs that are landing

**Fixed.** The test is `StoppingTest.aDrainWaitsForAsLongAsLogsGoOnLanding`.

**Found** by a model that checked the limits of 0.7.0.

**How it showed.** If the store was behind, a node that got `SIGTERM` left after 20 s, and every capture that waited on it became a gap.

**Cause.** It kept to a common supervisor's 30 s, though a kill costs nothing more once its tasks have moved.

**Fix.** A node with no tasks waits another 20 s for as long as fewer logs are left than before.

**Cost.** It may take long to stop. If the store is away, it takes 40 s where it took 20.

**What is left.** A node that is killed still takes its waiting logs with it. A copy on an heir would need a new message, and room on that node. It was not built.
