# A long chain starves on a slow link

**Mended in part.** [Its case](../../faults/known/links/chain-starves-on-a-slow-link.sh) stays, with sixteen steps where it had eight.

**Found by** a tester of fixes, a model. [The fix for quick steps](quick-steps-queue-a-minute-of-slow-records.md) caused it.

**How it shows.** With a round trip of 300 ms, 200,000 records took over 40 s to pass eight keyed steps. Release 0.5.0 takes 8 s for sixteen.

**Cause.** A queue's speed is averaged over one horizon for each step of the chain, and a slow link stretches the horizon to two round trips. So a queue grew by 6% in each round trip.

**Change.** `RecentWork` keeps its memory at the same time as the horizon stretches, down to a third of the horizons. Eight steps then took 34 and 36 s on three busy cores. Sixteen still had only 5,395 records out after 40 s.
`QueueLimitTest.aQueueInALongChainFillsASlowLinkWithinSeconds` failed before the change.

**Why it stops there.** A sender can't tell records that were worked off from records that only moved to the next queue. With a memory of m horizons, n queues can grow to (1 + 1/m)^n times the last one.
A memory that does not grow with n would bring back the older bug, in which a backlog published nothing for 78 s with no fault. That is worse, so its fix stays. A full mend needs grants that carry the speed of the steps behind them, which changes the protocol, and was not tried.

**Cost.** On links with a round trip of over 125 ms, that bound rises from 2.7 to at most 20, so quick steps before a slow one can queue more there. That is computed, and was not run.
