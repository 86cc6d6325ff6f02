# A test's signal outran the word that a file had woken

**Found** as one late record in about 130 runs of `WakingBehindAStepTest` with moves. It was suspected to be a loss. **The test was at fault.**

**Cause.** As soon as the second reader had its record, the test let the first go on, through memory. Word of the waking was still on its way to the first reader's node, whose consumers rightly moved on. No node can know of a partition before word of it arrives, and the manual says that a new one may have late records. Only tests with moves have several nodes, which made moves look guilty.

Each run below has the readers on two nodes.

| Moves | The second reader's wires | The signal | Runs with a late record |
|---|---|---|---|
| None | Stalled for 150 ms | At once | 93 of 100 |
| At random | Stalled for 150 ms | Once the wires are empty | 0 of 100 |
| At random, without the product's `announceWakingBehindMove` | As usual | Once the wires are empty | 2 of 60 failed |

**Fix.** The test waits until the wires are empty. Its readers, which had been put on one node, are on two again. The last row shows that it still catches a real loss at a move.
