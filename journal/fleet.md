# What broke in a fleet

[The figures](../docs/internals/benchmarks.md#a-fleet-of-pipelines) are in the manual. [Placement](placement.md), [isolation](isolation.md) and
[TLS and shards](tls-and-shards.md) have their own entries.

## The benchmark

Three terabytes of input files were out of the question, so a source computes each record from its number. The checker uses the same
function on the committed positions, so a run can be cancelled anywhere and still be checked whole. The pace is a file and not a parameter,
so that load can be raised without restarting anything.

## On one machine

400 pipelines on six nodes found three things within minutes.

| What | Cause | Fix |
|---|---|---|
| 333 of 885 epochs were gaps, with almost no traffic | Each open log held a 256 KB chunk: 200 logs had the recorder's 64 MB | A log's first 32 KB wait on the heap |
| Submissions failed when 32 were made at once | Planning asks a node, which refused a fifth query | It waits up to 5 s for a turn |
| 410 to 450 threads on a node | Each output folder, for each server, had an S3 client with its own pool and timers | They share both |

## On separate machines

**Two million a second was not a test.** It took an eighth of the cores. The first ramp, to 28 million, ended before the cluster did, and
had to be repeated at 60 million.

**Recording at the ceiling is not fixed, and our first diagnosis was wrong.** It cost 21% (45.8 against 36.1 million), with no machine over 82% busy. We took that
for cores to spare and a full network, and made the recorder compress whenever cores are idle (`af40871`). On other machines, with 96 one-core servers
for 48 of two, it then cost 26 and 28%. We did not run both builds on one cluster, so we can't say that it got worse.

The clue was that the busiest machine showed about 1.6 of 2 cores in every run. We had left out stolen time. Sampled again, the busiest machines had no idle time
and 15 to 20% stolen, while the median had a third idle. Stolen time rises with system time, so it is probably the host's work on their packets. A wide
pipeline goes at the pace of such a machine, which is just where the recorder sees nothing to spare and sends logs raw: 125 to 145 bytes a scan, against 76 at 2 million a second.
So the rule compresses on the machines that don't matter. Next we would compress everywhere and compare, since a byte sent costs 2 to 2.8 ns here; and count uploads
in a node's load, which now has only its tasks' time.

**Cold state with large values was slow: 0.8 million scans a second, and commits of 41 s.** A run had an index and a filter for each 64 KB. With 8 KiB values that is one for
seven keys, or about 200,000 for a task with 13 GB. They were read one by one as they were needed, even by the node that had just written them.

- While the state was written, it grew by 800 GB in the first 80 s and by about 100 GB a minute near the end. Thread dumps showed tasks
  waiting for indexes from the store. A wide pipeline moves at the pace of whichever task has just compacted.
- Under traffic, a task gets some 50 cold keys a second over 60 channels, so a batch holds one. Reads are overlapped only within a batch.
  A key then costs a read for each layer, in turn: a task managed 10 to 55 keys a second. Barriers queue behind those records, which is why commits took
  most of a minute.

Our earlier test of large state had 1 KB values and a disk for a store, and showed neither. [Cold reads](cold-reads.md) has the fix, with which
the same traffic is kept up with. The second run taught three more things.

- A fast load is a loan. It left tasks with about 30 layers, so the 60 nodes then rewrote most of the state beside the traffic. We never saw that end, and so have
  no figure for a settled fleet. One task, at the limit of 32 layers, stopped its pipeline for about 200 s.
- A manifest's state bytes are not live bytes: they read 3.3 to 3.8 TB while merges were under way. `check` now counts the accounts that were opened.
- `jcmd Thread.dump_to_file` crashed one JVM of 60 (Temurin 25.0.3, in `stackChunkOopDesc::sender`). Its pipelines recovered as from any kill.

**Compaction needs room.** In the first run, with 2.5 TB live, the servers held about 4.8 TB, mostly because sweeps are rarer in a crowd.

## A wide start

256 nodes make 32,000 connections at once. Tasks started without waiting for them, so on cold JVMs the handshakes competed with the tasks, and with the
compiler, for the one thread that also carries heartbeats. Each that missed its 5 s cost an attempt and banned a healthy node. On 1,000 nodes that
took five attempts, and a recovery of 16.7 s. It settled only because the connections that were made stay.

Now a node calls eight peers at a time, and is ready when they have all answered (`Exchange.connect`). The handshake's limit is 20 s: it never
was what finds a hung node, since the leader gives that up after 4.5 s of silence. We changed all three together, and don't know each one's share.
A limit on all of a node's calls would be simpler, but calls to dead machines would then hold up its heartbeats for 5 s.

44 new nodes with TLS on three cores show the same storm. One pipeline as wide, three times each, alternately:

| | Attempts | Nodes left in the last | Its tasks started after | First commit after |
|---|---|---|---|---|
| Before (`438fd2d`) | 3, 6, 5 | 30, 16, 25 | 16.3, 17.4, 16.7 s | 28.9, 28.7, 27.3 s |
| After (`cb08946`) | 1, 1, 1 | 44 | 6.9, 7.3, 8.7 s | 23.9, 21.6, 26.8 s |

On 630 nodes, the 256-wide pipeline started at its first attempt. When a tenth were killed it still took four, within 2 s, because each chose a dead node that was
still in the roster. The slowest recovery was 10.0 s; we don't know how much of that was handshakes.

That run also showed small pipelines moving again and again, one of them 12 times in eight minutes. Probably a task's busy time counts its wait for a saturated
core, so that the pipeline's load crosses both limits for keeping to one node. That is not fixed.

## Polling the store

Every node read the controller's pulse every 3 s: at 1,000 nodes, 330 reads a second of one server, which also ran four saturated nodes. Clients
then timed out connecting to it. The read had two jobs. It finds a controller that talks but has lost the store, which a few nodes can do for all; and it
shows that the node itself can reach the store, for which any server will do.

| Option | Verdict |
|---|---|
| Poll less often in a large cluster | A node that has lost the store keeps its tasks for that much longer. |
| Only the six electors read the pulse | The oldest nodes may well share a rack with the controller, and lose the store with it. |
| The rest ask a random server each time | A new connection for each poll, and one server that is down makes some nodes look cut off. |
| **16 nodes spread over the roster read the pulse; each other keeps to one server until it fails** | The pulse's server gets 5 reads a second, and its share of the rest. |

Nodes that stop hearing the controller still all read the pulse, every 3 s in a large cluster, until they hear a new one.

On 630 nodes we meant to cut one machine off from the store alone, but the servers shared machines with the controller, so it was dropped for silence. That fault has been timed
only on five machines.
