# Work stayed on, or went to, a node that could not do it

**Found by** the independent check of moves, a model.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| The last well node was drained, beside one with a full disk, and the pipeline stopped for good. | Any node that was not draining counted as a place for the work. | A disabled one does not count. The drain is refused, and a drained node takes work back if no other can. | `SickNodeTest.aDrainLeavesNoWorkToANodeThatCannotDoIt` |
| A node lost its way to one of a store's three servers, and its pipeline published nothing. | Its checkups wrote only to the server that has `cluster/`. | A checkup first reads from every server. | `StoreProbeTest` |

**Cost.** A checkup makes one small request to each server.
