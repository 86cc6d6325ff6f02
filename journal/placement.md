# Placement, and moving work

## The problem

Leaders drew their nodes at random, and nothing ever moved. A fleet has a few heavy pipelines and hundreds of idle ones, and with the
default parallelism each idle one sat on eight nodes, so that one failure would have restarted an eighth of them. Stopping a node rolled
its pipelines back, and cost each a gap.

## Who decides

| Option | Why not, or why |
|---|---|
| The controller places every task | Recovery would wait for it, and for its election if it was the node that died. |
| Every leader sees every node's load | The roster would change every few seconds. At 1,000 nodes it is 80 KB, so 80 MB a round from one thread. |
| **Leaders place, the controller advises** | A heartbeat carries each led pipeline's load. Its answer carries at most 16 busy nodes, the nodes booked for a new pipeline, and moves. |

Only the third was built. A move reuses what a rescale already did: end the attempt at a barrier and start another. So it has no safety
argument of its own, and the simulation's invariants cover it, with drains as one more kind of fault. The price is that all of a
pipeline's tasks restart when one moves. The disk caches of those that stay are kept, but not their memory.

A drain is a flag in the node's own heartbeat, not a record at the controller. It survives an election, and ends with the process, which
is what a rolling restart wants.

## What went wrong

- **Random draws collide.** With about one share for each node, some nodes get three or four, and a pipeline is as slow as its slowest
  node. The controller now books the lightest nodes at submission.
- **Balancing for its own sake.** The first rule moved work off any node with 1.25 times the mean. On 60 machines at a tenth of their
  capacity, that made 72 restarts in the first minute. No epoch was lost, and nothing was gained. It also moved a bystander in the fault
  campaign. A node must now be over half busy, unless another is nearly unused.
- **Staggering doubled the epochs.** A barrier that was exactly on its moment computed a wait of zero, took that for being far off, and
  halved the epoch, for ever. The simulation's count of store calls showed it: 4,608 against a bound of 3,480.
- **Packing only in a crowd.** Packing a lone light pipeline onto one node gains nothing, and would surprise anyone who has started three
  nodes to watch a failover.

Load is the time that tasks are runnable, not CPU time, which the JVM does not give for a virtual thread. It leaves out compression,
uploads and the network, and it counts waiting for a core, which overstates an overloaded node: the useful direction.

## Storms that were designed out

These were found by arithmetic and in the simulation, before the first large run.

| What | At 1,000 nodes or 3 TB | Now |
|---|---|---|
| A whole roster to every node after each death | 80 MB for each of 100 deaths | Changes only, also from the last controller's roster |
| Every node polling the store twice a second during an election | 4,000 requests a second for one folder | At most one poll in 3 s |
| A new controller appointing after 2 s, whoever had answered | Healthy leaders fenced | It waits until nobody has joined for 2 s |
| Every run of a snapshot sent to every node of the attempt | Megabytes times the width | Each node gets its own key groups' |
