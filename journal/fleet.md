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

**A wide start is a storm of handshakes.** 256 nodes make 32,000 connections at once. With four cold JVMs on two cores, a few miss the 5 s allowed,
and each miss costs an attempt and bans a healthy node. It settled after five attempts, since the connections that were made stay. Waiting
for all links before starting tasks would avoid it.

**Every node polls one object.** At 1,000 nodes that is 330 reads a second of one server, which here also ran four saturated nodes.
Clients then timed out connecting to it. The poll is how a node knows that it can reach the store; it could go to any server.
