# A long chain starves on a slow link

**Mended in part, twice.** The second try is at the end of this page. [Its case](../../faults/known/links/chain-starves-on-a-slow-link.sh) stays, as a race.

**Found by** a tester of fixes, a model. [The fix for quick steps](quick-steps-queue-a-minute-of-slow-records.md) caused it.

**How it shows.** With a round trip of 300 ms, 200,000 records took over 40 s to pass eight keyed steps. Release 0.5.0 takes 8 s for sixteen.

**Cause.** A queue's speed is averaged over one horizon for each step of the chain, and a slow link stretches the horizon to two round trips. So a queue grew by 6% in each round trip.

**Change.** `RecentWork` keeps its memory at the same time as the horizon stretches, down to a third of the horizons. Eight steps then took 34 and 36 s on three busy cores. Sixteen still had only 5,395 records out after 40 s.
`QueueLimitTest.aQueueInALongChainFillsASlowLinkWithinSeconds` failed before the change.

**Why it stops there.** A sender can't tell records that were worked off from records that only moved to the next queue. With a memory of m horizons, n queues can grow to (1 + 1/m)^n times the last one.
A memory that does not grow with n would bring back the older bug, in which a backlog published nothing for 78 s with no fault. That is worse, so its fix stays. A full mend needs grants that carry the speed of the steps behind them, which changes the protocol, and was not tried.

**Cost.** On links with a round trip of over 125 ms, that bound rises from 2.7 to at most 20, so quick steps before a slow one can queue more there. That is computed, and was not run.

## The second try

No message was needed. A node feeds the last step of a chain too, and what that step takes is work that has been done, since no queue lies behind it. So on a slow link a queue may hold all that it took in the last horizon, up to twice what the last queue did.
That replaces the shortened memory. No queue's limit then depends on its neighbour's, so nothing compounds along the chain.

With sixteen steps, the 200,000 records took 33 s in one run on a busy machine, but in another only 127,216 were out after 40 s. They take 16 s in `DistantChainTest`. That test also has a slow last step, before which 7.8 s of work queued.

**What failed.** With [a span of four round trips](../paths/longer-span-for-distant-chains.patch), the case took 24 s. But a record of 100 ms passes for a round trip, so a barrier then waited 1.7 s behind such records, against the 1.2 s of `SlowConsumerTest`. Timing the link apart from the consumer would allow it.

**Cost.** Release 0.5.0, whose queues had no bound in time, is still quicker. A node that has no producer for the last step learns nothing this way, and neither does one whose chain filters out nearly everything. Their queues grow by the long average alone.

## The third try

The link can be timed with no new message, as the time by which the last step's remote tasks answer later than its local one. A queue then counts what it took in four such round trips.

| Simulated, with sixteen steps | 200,000 records take | Work that queues before a slow last step |
|---|---|---|
| As it is | 16.1 s | 7.8 s |
| Four round trips, for remote queues | 14.0 s | 13.1 s |
| Two, for local queues too | 11.1 s | 18.2 s |
| Four, for local queues too | 8.9 s | 41.4 s |

The last passed the case in 24 to 26 s, three times, but queues more than `DistantChainTest` allows. The second is kept as [a patch](../paths/time-the-link-by-the-last-step.patch). With it the case took 25, 32 and 35 s, in three runs that shared three cores. That came too late for a tester, and it queues more.
