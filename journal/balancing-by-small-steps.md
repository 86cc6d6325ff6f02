# Balancing by small steps

## The problem

On eight real machines whose hosts took up to half of their time by turns, release 0.6.0 could not hold 70% of its peak. A move restarted every task and reshuffled the heirs, so `SpeedPolicy` waited, rested, and then acted on all that it had
measured at once. Now that a task [can move at a barrier](moves-within-an-attempt.md), the policy takes small steps and measures again.

`bench/weather.py` shows the problem on one machine. Its record `hosts` was measured, and six others are made up. Nothing was tuned on `racks`, `waves` or `flicker`.

## What was chosen

| Question | Options | Choice |
|---|---|---|
| When heirs change | At each attempt, to suit the owners; or only when the nodes' shares of homes are uneven | The second. A node's homes are the tasks that it owns or inherits, and a swap leaves that count alone, so it never causes a fetch. |
| Where a task may go | Anywhere, after warming; or only to its heir | Keyed tasks go to their heirs, and sources anywhere. A step to a cold heir is put off, and that task is fetched first. |
| Whether an heir is warm | A new message for each task; or what the node already says | A node fetches in the order of its lists, so the bytes that it lacks are the last that were added. |
| When to act | A threshold and a wait; or a sum of gaps over time | The sum. A wide gap is acted on in a second, and a narrow one only if it lasts. |
| An idle pipeline, and a join | Rules of their own; or equal weights that make the load up to half | The weights. So a new node gets its share at any load, and a slow node matters only when there is work. |
| A node's speed | From all its tasks; or from all but the one that would move | The second. A task with dear events would make each node that it came to look slow. |
| A new node's first share | A fixed stride; or at most a doubling | A doubling, which needs no constant. |
| Which task moves | The cheapest; or one that also evens its own operator | Both, as a weighted choice. Otherwise a new node would get only sources, and take no state. |

Drains and sick nodes still go straight to the heirs, and steps then even out the survivors.

## Time on a core does not show the bottleneck

We took a node's load to be its tasks' time on a core. Real nodes showed that live tasks spend whatever is spare on smaller batches. At 60% of the peak they were 70 to 80% busy. Beside a node that was the limit for 12 s,
at 99%, the other two were at 91%, and nothing moved. But the first node's sources had work for all of their time, and the others' for 14%. So while input has a backlog, a node's tasks count for up to half as much again if they wait for a core.

That signal is sharp, since some node is always the limit. On even machines at 80% load it made nine moves in a minute, back and forth. Three things damp it: waits count only during a backlog, a taker's waits are predicted to rise,
and a move from a node that has just taken tasks raises the gap that is put down to noise.

## Figures from the model

`FluidCluster` runs the real meter, steps and homes on eight nodes of two cores, with the noise that real nodes showed. A move stalls it for 0.2 s. These are the seconds of backlog at p99 over 180 s, as a mean of two seeds or four.
An epoch's wait comes on top. The last column has the moves in 300 s at the peak on even machines, and the throughput beside that with no moves.

| Policy | `hosts` at 70% | At 80% | With a kill | `spells` at 80% | Peak |
|---|---|---|---|---|---|
| No moves | 16.6 | 26.5 | 50.8 | 51.2 | |
| Time on a core alone | 4.6 | 11.2 | 7.1 | 12.2 | 0, 100% |
| And waits | 4.8 | 11.6 | 8.7 | 10.9 | 60, 94% |
| And doubt, unbounded | 3.5 | 10.4 | 5.8 | 10.5 | 20, 96% |
| And a taker's waits | 4.1 | 10.9 | 6.9 | 12.2 | 12, 99% |
| As it is, with doubt bounded | 3.1 | 9.5 | 7.0 | 10.1 | 16, 98% |

The model's idle nodes spend only 30% of their spare time, so it understates what the waits gain. With the first policy and moves that cost nothing, the first two columns were 2.1 and 8.0.

| Varied in the first policy, from 5.8 s and 21 moves | `hosts` at 70% | Moves | Moves on even machines |
|---|---|---|---|
| Noise of 0.05, or 0.12, for 0.08 | 4.8, 5.8 | 28, 13 | 5, 0 |
| Strain of 0.1, or 0.5, for 0.25 | 5.5, 5.9 | 29, 13 | 2, 0 |
| Averages over 0.5, 1 or 4 s, for 2 s. We took 1.5 | 6.2, 4.9, 6.6 | 51, 28, 14 | 7, 1, 0 |

| Records that were not tuned on, at 70% over 360 s | No moves | Small steps |
|---|---|---|
| `racks` | 6.4 | 1.7 |
| `waves` | 51.2 | 0.9 |
| `flicker` | 30.6 | **44.7** |

**Spells of about 4 s are made worse.** Each is over by the time that its tasks have moved, and the moves cost more than they gain.

With 1, 2, 3, 4 and 8 tasks of each operator on a node, `hosts` at 70% gave 14.8, 3.3, 3.0, 3.1 and 3.9 s, and `spells` at 80% gave 44.8, 14.4, 10.8, 10.1 and 9.9 s. So the default parallelism is four for each machine. It stops at 32,
since a pipeline uses as many nodes as its parallelism, and a single machine keeps its old default.

## Figures from real nodes

These are single runs on a machine that was fully loaded by other work, with checked output. They show the direction, and no more. Each is `weather.py nodes=3 cores=1 store_cores=0 state_gb=0.2 record=spells load=0.75 seconds=60`.

| Policy | Wait at p99 | Worst wait until handled |
|---|---|---|
| Time on a core alone | 20.6 s | 10 s |
| And waits | 5.6 s | 3 s |
| With doubt unbounded, on a busier machine | 12.1 s | 7 s |
| As it is, on that busier machine | 8.8 s | 7 s |

Up to half of a wait is the epoch, which grows while input has a backlog. Seven nodes with undamped waits, on a machine with a load average of 146, moved tasks every 2 s and fell 44 s behind.

## What went wrong

- Doubt at first had no bound. The bursts before a run raised it so far that a node at 40% took 20 s to shed its tasks.
- A node that lost about half of its time was found sick, and the others had to do without it for over a minute. A node is now sick only below a third of its peers' speed.
- A run that leaves an heir's list is deleted unless a task has it open. So a list keeps a task's runs when its heir becomes the owner, and outlasts an attempt.
- A new node could become the heir only of tasks whose owners had none to spare. It now inherits first from those with too many.

## What it cost

The rule has 11 named constants, where `SpeedPolicy` and its meter had 15. With `MovePolicy`, the heirs and the weighing of pipelines, that is 30 for 33. The code grew from about 1,400 lines to 2,100, mostly for homes and for each task's warmth.

## Left to try

1. Learn how long spells last, and hold still when they are shorter than a move pays for.
2. Exchange a slow node for a spare. Where heirs are spares, as when a cluster has more nodes than the parallelism, only sources move for balance.
3. Count other pipelines' use of a node. Today they show only as waits, during a backlog.
4. A task that is limited by one slow core, on a node with cores to spare, is not moved for that.
