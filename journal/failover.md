# Failure detection and elections

## Who watches whom

A leader watches its own workers and places its own tasks, from the last roster that it had. So losing
a worker costs one manifest write and two round trips, and works with no controller at all. Workers
ping each other, because a leader that hears both ends of a broken link can't see it. Nobody tries to
decide which end is at fault: the accused is left out for a while, and at worst the leader ends up
running every task, which always makes progress.

A leader always hosts some of its pipeline's tasks. A leader elsewhere would be one more node whose
loss rolls the pipeline back.

## No false alarms

Many nodes on a few saturated cores stall for seconds, often all together. A longer time-out would
cost every real failure. Instead each node measures silence on a clock that advances by at most 500 ms
between its own ticks, so time in which it could not have listened is not held against anyone. With
that, 4.5 s is enough.

There is no time-out on an epoch. A store outage or a slow node would turn one into a loop of restarts
that helps nothing. The exception is a node that has not reached the store for 15 s while its judge
has, without a break.

## Electing through the store

"Claim the next term when the controller is silent" fails under a partition in which both sides reach
the store: they take turns for ever, and each turn restarts every pipeline. A lease in the store
alone is stable, but a killed controller is then replaced only when the lease runs out. So there are
two ways in: a majority of the oldest nodes agreeing that it is gone, which takes milliseconds after a
kill, or its pulse stopping.

The first version of that still let one node disturb everyone, in three ways that showed on real
processes:

| Fault | What happened | Fix |
|---|---|---|
| The controller is isolated | It timed out every peer and took their pipelines, just before they elected another. One bystander restarted four times in 8 s. | Losing most nodes at once holds appointments for 4 s. |
| A worker can't hear | Its connections timed out, which looked like every other node having died, so it stood unopposed. | Only one of exactly two nodes may stand alone, and only if the connection closed on a controller that had just spoken. |
| The controller wakes from a pause | Its connections had closed, so it reappointed everything, with fences above those of its own earlier appointments. | A new leader checks that its term is still the newest before it writes. |

The price is that when most nodes really do die at once, pipelines that they led wait about 4 s.
