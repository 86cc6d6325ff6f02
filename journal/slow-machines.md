# Slow machines, and moves that pay

## The problem

[On 64 machines](where-the-time-went-in-0.7.0.md), one very slow node held the pipeline to a quarter of its speed, and tasks moved at 41 of 45 barriers.

## What was chosen

| Question | Options | Choice |
|---|---|---|
| What shows that a node is starved | Checkups; its tasks' time for an event; or the processor time that they get | The last, from two counters at each tick. Checkups took 8 to 31 s. Time for an event is also high with new code or cold caches, so it must never cost a restart. |
| Code that blocks on its carrier | It looks starved by those counters | A busy thread must fare no better, three times. |
| Over what time | Bad looks in a row; or a window | A window of 1.5 s. A host that allowed bursts broke every run of looks, and the verdict took 31 s. |
| Who judges | Each leader; or the controller | The controller, so that the verdict serves every pipeline and outlasts a slow leader. |
| A move or a restart | Restart below a tenth of the speed; or compare the two | Compare. A barrier must pass a second's work at the node's speed, and a restart repeats the open epoch. A node with one task is always moved. |
| A node that gets its time and is slow anyway | Let small steps take its last task; or leave it as for a drain | Leave it, by `Laggards`. That renames its heirs, brings in a spare and hands over its pipelines. It replaces the exchange. |
| When a node returns | After 15 s; or once its absence has cost as much as a failed trial | The second, which is 4.5 s for each node, and doubles. It then gets one task, as a new node does. |
| When a move pays | See below | Once not moving has cost as much as the move's stall. |

## When a move pays

These are from `FluidCluster`, with commits of 3 s of which 2.2 s stall everything. Each cell has the throughput of a backlog, in percent of calm machines, and the moves in 200 to 300 s, as a mean of two seeds.

| Policy | `hosts`, 64 nodes | `hosts`, 28 | `spells`, 64 | `lasting`, 64 | Calm, 64 |
|---|---|---|---|---|---|
| No moves | 49.8 | 53.1 | 37.9 | 44.5 | 90.9 |
| Release 0.7.0 | 38.7, 42 | 51.1, 37 | 27.5, 52 | 52.4, 23 | 76.8, 12 |
| If the fall in the highest load, times 30 s, exceeds the stall | 38.7, 42 | 51.0, 38 | 27.5, 52 | | 90.9, 0 |
| The same, with steps only from the most loaded node | 37.2, 44 | 49.3, 41 | 27.4, 52 | | 90.9, 0 |
| Once the highest load has cost as much as the stall | 48.5, 20 | 56.2, 20 | 34.5, 28 | | 89.9, 1 |
| **The same, by the eighth power of all the loads** | 50.1, 9 | 59.0, 10 | 37.3, 17 | 60.5, 5 | 90.9, 0 |
| The same, for changes that three readings show | 51.2, 7 | 59.3, 8 | 36.9, 15 | 63.9, 3 | 90.9, 0 |

Our first guess was that only the most loaded node should count. It gained nothing, since among 64 some node is always far the highest, and is another by the time that the move is done. With such a stall, moves at best match holding still in changing weather on 64 nodes, and gain where differences last.

## Short spells are not mended

Spells of 2 to 4 s still cost more with moves than without. Both mends that we tried cost the measured weather more than we would give. These are seconds of backlog at p99, on eight nodes with quick commits.

| Policy | `hosts` at 70% | `spells` at 80% | `flicker` |
|---|---|---|---|
| No moves | 16.0 | 51.1 | 31.9 |
| As it is | 3.3 | 10.2 | 37.2 |
| Begin by believing a third of a change | 4.2 | 10.2 | 32.9 |
| Count a change once four readings show it | 5.4 | 15.7 | 35.8 |

## What 64 machines changed

Each finding is from one run of parcel-eta's backlog, while the policy was being written.

| Finding | Change |
|---|---|
| One keyed move, just after a commit of 23 s, stopped all nodes for 16 s. A moved task then read its state for 5 to 6 s. Moves of sources were nearly free. | A move is priced by the last commit or the one under way, and a keyed one at three times that. Until it pays, only sources move. |
| Tasks moved at the first barrier, while code was compiled, and after the input had ended. | The first commit is taken to last 5 s, and nothing moves after the end. |
| Every node took a checkup every 5 s, all through the backlog. | The rest between checkups grows to 18 s while many nodes are troubled. A bad disk or link is then found that much later. |
| A node that took 4.6 times as long for an event set the pace for 40 s, and lost only its sources. | Nodes that wait spend more on each event, which hides most of such a gap. Among 16 nodes or more, one that sets the pace is left if it seems to have under two thirds of the usual speed. |

In the model, that last change took the first minute with one of 64 nodes at 22% from 41 to 62% of the calm speed. It cost `lasting`, where a node in eight has half its speed, 5 points of 64.

## Real nodes on one machine

These are single runs with checked output, of builds from before the last changes. None has a run of 0.7.0 beside it, and none proves its target.

| Run | Result | Target |
|---|---|---|
| `slow.py nodes=28 parallelism=64 idle=0`, on a host that withheld much of the time | Sick after 3.6 s, and one restart. It kept 71% from 15 s on, while its speed was still climbing to that of the end. | 85% from 20 s on |
| The same with `idle=0.15 victim=leader`, on that host | It hardly flowed even before the fault. Sick after 21 s, one restart, and 40%. | The same |
| `slow.py nodes=3 store_cores=1 parallelism=6 idle=0`, beside a test | Sick after 2.0 s, one restart, and 82% | The same |
| `weather.py weather=0 slow=0.9 load=0.7 seconds=40 state_gb=3`, twice | Sick after 2 and 3 s, and moved with no restart. It waited 9.8 and 12.6 s at p99. The reading then included time before the fault, which is mended. | 10 s |
