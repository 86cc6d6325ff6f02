# A command gave up on a living cluster

**Found by** a model that tested commands under faults.

**How it showed.** The controller died while the store was away. `stop` then said that no cluster was up, while two nodes were about to elect one.

**Cause.** A silent controller with a pulse over 10 s old was taken for the last node. No pulse is written while the store is away.

**Fix.** The pulse names the electors, and a client asks them before it gives up. One that is in a term which the store lacks belongs to the original of a copy, and does not count.

**Test.** `NodeTest.aClientAsksTheNodesThatAnOldPulseNamesBeforeItGivesUp` failed without the fix.

**Cost.** A term has one more optional field. If a cluster's machines are off, a command takes up to 5 s longer to say so.
