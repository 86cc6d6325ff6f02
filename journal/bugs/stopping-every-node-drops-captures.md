# Stopping every node turned published epochs into gaps

**Found by** the independent check of administration (`admin/`), a model.

**How it showed.** With a store that took 3 s over each log, all nodes got `SIGTERM` and left within a second. The epochs whose logs were on their way became gaps.

**Cause.** A drain was over as soon as no other node took work, although logs need no other node.

**Fix.** In that case leaders end their attempts and start no more. A node stays, within its 20 s, while it has tasks, the logs of a committed epoch, or a leader with an epoch to list. `cluster down` waits 30 s before it kills, and not 10.

**Test.** `LateCaptureTest.nodesThatAreAllToldToStopWaitForTheirLogs` first failed at all six moments of an epoch, on its assertion that every epoch is listed.

**Cost.** `cluster down` takes as long as the logs do, and up to 20 s if the store is away.
