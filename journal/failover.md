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

That hold had two holes, which restarted 2 of 327 bystanders on real processes, both when a cut healed at about 4.5 s. The simulation had
missed them because it healed every link at once, and only after long cuts. With cuts of 3 to 5.5 s, and links that come back over 1.5 s as
TCP's retries do, all 12 seeds failed.

- The hold ended as soon as the lost were no longer a majority, though the rest were on their way. Now the first to come back extends it.
- A node that came back did not get its own pipelines back, even if nobody else had them, since its fence was equal and not higher.

After that, 3,300 such cuts restarted nothing.

## Measured

`faults/run --timing` on real processes: 4 nodes on 8 cores, 5,000 records a second, 1 s epochs, three
faults of each kind on each of leader, controller and worker. Seconds from the fault, as the range of the
three medians, and the longest:

| Fault | Store | Resumed | First commit, and caught up |
|---|---|---|---|
| Kill | Directory | 0.12 to 0.41; 0.48 | 1.07 to 1.21; 1.29 |
| Kill | MinIO | 0.13 to 0.43; 0.52 | 1.09 to 1.27; 1.35 |
| Pause | Directory | 4.36 to 4.56; 4.96 | 5.17 to 5.51; 5.72 |
| Isolate | MinIO | 4.47 to 4.70; 5.03 | 5.37 to 5.59; 5.90 |

None of the 36 faults cost a gap. A fault on a node with no task of the pipeline has no time. One such
kill was reported at 3.6 s, because an unrelated new attempt followed it, and is left out. The state was
small; these are the control plane's times, and say nothing of restoring a large one.

Twelve nodes on two saturated cores ran parcel-eta for 57 s in one attempt, with commits up to 5.9 s
after their barriers.

In the simulation, killing the controller and a tenth of 1,000 nodes under 400 pipelines restarted only
the 74 with a task there, within 190 simulated ms, for 888 rosters sent. It also showed that at rest three
quarters of the store's requests were nodes polling the term, with a listing and a read each time. A node
that hears the controller now does the read alone.
