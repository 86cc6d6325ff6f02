# What broke in a fleet

[The figures](../docs/fleet.md) are in the manual. [Placement](placement.md), [isolation](isolation.md) and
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
had to be repeated at 60 million. The 21% that recording costs there comes with cores to spare, so we suspect the network, which logs share
with the shuffle. Compressing at saturation might win on such machines; we did not try it.

**Cold state with large values is slow, and is not fixed.** A run has an index and a filter for each 64 KB. With 8 KiB values that is one for
seven keys, or about 200,000 for a task with 13 GB. They are read one by one as they are needed, even by the node that has just written them.

- While the state was written, it grew by 800 GB in the first 80 s and by about 100 GB a minute near the end. Thread dumps showed tasks
  waiting for indexes from the store. A wide pipeline moves at the pace of whichever task has just compacted.
- Under traffic, a task gets some 50 cold keys a second over 60 channels, so a batch holds one. Reads are overlapped only within a batch.
  A key then costs a read for each layer, in turn: a task managed 10 to 55 keys a second. Barriers queue behind those records, which is why commits took
  most of a minute.

Our earlier test of large state had 1 KB values and a disk for a store, and showed neither. In order of promise: look ahead through the
inbox for cold keys, as lookups do; read all layers' indexes for a key at once; hand a new run's indexes to the cache as it is
written; size an index by keys, not by bytes.

**Compaction needs room.** With 2.5 TB live, the servers held about 4.8 TB. In a crowd, sweeps are rarer, which adds to that.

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
