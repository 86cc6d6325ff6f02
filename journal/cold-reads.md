# Cold state on a remote store

With 3.1 TB of 8 KiB values, 60 nodes managed 0.7 of 2 million scans a second, and commits took 45 s ([fleet.md](fleet.md)). The traffic was only 167
cold keys a second for each node. This is how that became one read a key, and what the same run then showed about compaction.

## A small copy of the problem

One node with two cores' worth of threads, `--memory 400m --disk 350m`, and MinIO behind a proxy with a 4 ms round trip, all on four shared cores.
`bench/fleet submit --pipelines 1 --busy 1 --rate 60000 --rate-a-task 15000 --state-gb 3 --epoch-seconds 5 --capture none` loads it. The node is then killed, and
started on an empty disk for 40 s of traffic, which is 300 cold keys a second. Every output was checked.

| | Loading 3 GB | Reads while loading | Scans a second, of 60,000 | Barrier to commit, worst |
|---|---|---|---|---|
| Before, one run, with a build beside its second half | 44 s | 53,900 | 24,600 | 12.7 s |
| After, two runs | 32 s, 31 s | 8,400, 8,900 | 60,000, 59,900 | 146 ms, 110 ms |
| After, at 200,000 a second and 10 ms | 46 s | 8,200 | 199,900 of 200,000 | 1.2 s, in the first epoch |

The reads that remain in loading are compaction's. Two nodes with 30 pipelines, 4 GB and everything recorded kept up too, and listed 179 epochs of 179.
The changes below went in together, so their shares of the gain are not known.

The first attempt hung, with uploads that were never answered. The proxy was at fault: on a virtual thread, a blocking channel may write part of a buffer.

## Indexes

A partition of 64 kB holds seven such keys, so an index that was read was seldom used again, and a key cost a read for each of about 15 layers. Yet all of a
node's indexes come to about 160 MB, which fits. What was missing was a cheap way to get them.

| Option | Verdict |
|---|---|
| Read all layers' indexes at once | Not built. It hides the round trips but keeps 16 requests a key, or 160,000 a second for the fleet. |
| Hand a new run's indexes to the cache | Not built. It does nothing after a restart or a move. Reading them back costs two requests for 32 MB, and is one path for every case. |
| Larger partitions, sized by keys | Not built. At a 2 kB index, a run still takes 25 reads. At one for a run, a cache that is too small pays 50 kB for a miss, and a merge must read in pieces. |
| Move all indexes to the run's end | Not built. Merges would read two places, with a second cursor for the runs of 0.1.0. |
| **Copy them to the run's end, if they are under 1/64 of it** | Chosen. It adds 0.2% at 8 KiB and 1.4% at 1 KB. Runs of small cells keep their form. |

A task reads every run's summary in the background from its second cold key on, and a merge's output before that joins the stack. Starting at the restore failed
the test that one key costs a few small reads, and the test was right: an idle task has no use for them.

Loading makes a lookup for each new key, and every false positive is a request. Large cells now get a filter bit for each 256 bytes, up to 32. By calculation that
takes a layer from 1.6% to 0.1%. Ruling a key out by a large block's first hash would be free, but is wrong when two keys share a hash.

## Batches of one

Reads were overlapped within a batch, and over 60 channels a batch held one record. When reads are slow, a task now gathers up to 256 keys from the batches in its inbox,
and fetches them together. The further behind it is, the more it overlaps, so no thread has to run ahead of it and no order changes. The credit for a task's channels
is about 8,000 small records, which 48 reads at a time clear in about a second at 5 ms. So no bound in time was put on what queues before a barrier.

## Work that a far larger state does not repay

- A restart filled the 6 GB disk at once, to spare a ninth of the reads. Downloads now start unasked only while the node's runs are under twice its disk. Otherwise a run
  must earn its download by its misses, as before.
- A task was warmed into memory if its oldest layer was small enough. Now the node's runs must also be under four times its memory, unless the task is small.
- Each attempt to download sorted all cached runs under a lock: 8% of the CPU at `--memory 64m`, where runs are a megabyte. A ranking is now kept for 250 ms.

## Twice the bytes

We blamed compaction for a store that held twice the live state. There were three causes.

- **A merge kept its inputs to the end.** It now replaces them every 16 runs. The merged part goes *under* what is left, and a run stays while any older run that it overlaps does.
  Dropping every run that the merge has passed would bring deleted keys back, since a full merge writes no removals.
- **In a crowd, garbage waited 16 epochs.** A sweep now starts once 256 MB is free to go.
- **MinIO keeps deleted objects for five minutes,** in `.minio.sys/tmp/.trash`. In the small copy that was 2.7 GB beside a bucket of 3.4 GB. `MINIO_API_DELETE_CLEANUP_INTERVAL`
  made no difference in a server's first 90 s.

With the trash emptied, the fleet's store held about 1.25 times the live state while it was loaded. The small copy peaked at 1.6 and 1.7 times, as it loads within two or three epochs.

State that only grows also looked wasteful, and was merged whole each time that it quadrupled. A large full merge now first reads 2 MB from a random range of hashes, to see how much is live.
Layers of 32 runs or more are merged in tens, not fours. Both hold only while the filters fit in memory, since otherwise each layer costs a read.

## A stall

A task with 32 layers waited to spill until a merge ended, and its barrier waited too. After these changes, the worst commit of parcel-eta at `--memory 64m` went from 0.3 or 0.4 s
(three runs) to between 0.2 and 3.1 s (seven runs, three of them over 2 s). We first put it down to noise, and did not find which change had made it likelier. In the fleet one task waited for 200 s. The longest merge's layers no longer count,
and the limit on the others is 24. With three times as many barriers, the worst commits of two runs were then 0.4 and 0.9 s.

## Still open

- **A fast load leaves a debt.** The fleet wrote 2 TB in five minutes, faster than it merged. The 60 nodes that were left then spent most of their CPU rewriting it, at 60 to 80 MB/s each, while they kept up
  with the traffic. Compaction is not paced, and with large values 40 layers would cost next to nothing, but the policy can't tell how many lookups a task makes.
- A merge that a restart cuts short begins again from its first key.
- Runs of small cells have no summary. Far beyond the disk cache, their indexes come one at a time, and at 3% of the state they would not fit in memory anyway.
