# A slow store made healthy nodes sick

**Found by** a model, in the runs of `bench/fleet`. Of about 3,060 failed attempts on 240 nodes with one slow server, 1,266 followed a verdict about the store.

**How it showed.** A store that stalled some requests, was dark for 4 s, or took 6 s over every request made nodes sick, and their pipelines were rolled back.

**Causes and fixes.**

| Cause | Fix |
|---|---|
| A write that hung was reported in each round, so one sample counted three times. The same was true of the disk. | `TimedWrites` begins a write in each round. While an earlier one hangs, it sends the small sample first. |
| A witness that gave up after 2 s reported 2 s, and a suspect its whole wait. | A write says whether it is unfinished. Such a write is a lower bound for a suspect, and no witness. |
| Three bad rounds are common by chance if the store stalls one request in ten. | `StoreHealth` keeps the last 30 s of the writes of nodes under no suspicion. A verdict needs a run that chance would give any node once in 100,000 times. On a healthy store that is still three rounds. |
| A node was called cut off after three late polls. | Once it has waited 4.5 s, it asks twice a second until the limit. |
| A sick node's pipeline was rolled back after 10 s, even if its commit waited only for the store. | That time counts only while the node has yet to do its part. |
| The controller went on moving pipelines. | It orders no move while the store has lately failed several nodes. |

**What we rejected.** Asking for most peers to be well would keep two nodes of three that can't write, which 0.7.0 got round. Rolling back only if the commit waits for the sick node alone would never roll back for a slow processor, since every node waits for its barrier. A limit on verdicts in a minute was not needed, and would delay the verdicts on a rack. Several tries in one checkup would multiply the load on a narrow link.

**Tests.** Before the fix, `SlowStoreTest` failed in all six cases of stalls, in two of three with refusals, and for the move that waits for the store. `TimedWritesTest` covers the single late write.

**Cost.** While the store is bad for others too, a node's own bad link takes more rounds to find, and so do several links that fail together. The store is judged as a whole, so one ailing server delays a verdict that rests on another.
