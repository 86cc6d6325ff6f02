# Nodes that answer, but are sick

**Problem.** Only silence took work off a node. Three reproductions on 2a39dcf, each with two healthy nodes beside a sick one:

| The node | What happened |
|---|---|
| Its cache disk is full | 14 attempts in a row were placed on it |
| It reads the store, and can't write | Nothing committed for as long as that lasted |
| It runs a fifth of the time | The pipeline ran at a fifth of its speed |

## How to tell

| Option | Verdict |
|---|---|
| A rule for each fault: ban after a failed deployment, after a late checkpoint, and so on | A store outage would ban every node, and a hot key would chase itself round the cluster |
| The leader compares its tasks' busy time for each event | Barriers are aligned and channels have credit, so a slow node and a costly key look the same: one busy task, the rest waiting. A node without work shows nothing, so it could come back only by trial, at two restarts a try. |
| Probe every node all the time | A write to the store for each node every few seconds, on an idle cluster too |
| **Trouble in the work earns a checkup, the same on every node, compared with peers'** | Chosen |

Only the last was built. The work decides whom to look at, and never the verdict, so a hot key, a slow store and a full cluster need no
rules of their own. The same checkup lets an idle node earn its place back. The verdict travels in the roster, as a drain does, so
moving work needed only one new thing: a deadline, since a node that can't write never reaches the barrier that a move waits for.

The price is that it sees only what the checkup tries. A core that gets all its time and does half as much in it passes.

The processor's share is sampled from the carriers for one second, so the tasks' loop has no new instruction.

## What went wrong

Both were found by the fault harness on a machine with a load average of 180 on 32 cores.

- **A healthy node was found sick**, with 18% of the time that it asked for. That was true, but its witnesses were idle nodes on the same
  cores, whose 100 ms of spinning the scheduler favoured. Nodes on the same cores are now compared only by the time in which they were stopped.
- **A node whose every write was held for 3 s kept its work** for the 30 s allowed. Its time was divided by its number of uploads, so that
  a node with much to send is not blamed, and the delay itself had left many small ones waiting. They now count by their bytes. A write that
  was unfinished when the checkup ended also read as 2 s every other round.

## Pipelines that kept moving

On 630 saturated nodes one small pipeline moved 12 times in eight minutes. A task's wait for a core counts as load, so its load swung
across both limits for keeping to one node. A pipeline that has outgrown one node now stays spread for ten minutes, doubling each time. In
the simulation, 20 such swings in an hour cost at most 7 moves. That the swings were the cause is inferred; the large run was not repeated.
