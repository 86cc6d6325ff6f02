# Indexing logs for a laptop

## The problem

An epoch of 30M scans has 4.8 GB of keyed operators' logs and 4 GB of output. A 100 Mbit/s link moves 125 MB in the ten
seconds allowed from a wrong line to its replay. The first fetch (`feb2cd5`) read a task's log and its consumers' whole. With
the cluster down, only an index can close that gap, and it has to be written on the path whose cost matters most.

## What is stored

A log is divided into segments of about 256 KB.

- A **mark** between segments has the counts on every channel and route, so an output id leads to its event, and an event to
  its outputs, without reading anything before them. It also has the sink's running CRC32C, which the stager already kept.
  Two of those check any range of staged output, so damage there can't look like a divergence. Marks took 0.5 MB.
- A **filter** of each segment's keys and output lines finds a rare key, or a pasted line. Sixteen filters are stored cut
  across, so a look-up reads 1 KB for each 4 MB of log.
- An **anchor** is a key's state before its first event in a segment. Filters do nothing for a depot, which is in every
  segment; an anchor lets its slice start a few segments before the output. They took 42 MB, 0.4% of the capture.

## What it cost, three times

Shares are of one node's CPU samples, on 30M scans at saturation on four cores.

| Version | Share | Outcome |
|---|---|---|
| Lines hashed from 32 sampled bytes (`51aebfc`) | not measured | Lines that differed only in a short id collided: one look-up read 10 MB of 106 MB |
| Whole lines hashed, and each key and line added as it came (`547c397`) | 3.8% | The estimate had been 1%. Lines took 1.8%, keys 1.5% |
| Added a batch at a time (`65a1786`) | not measured alone | Kept, for when filters are built |
| No filters while the pipeline is behind; anchors in one segment of 16 (`9806198`) | 0.4% | Chosen |

A filter was also at first tied to a segment's bytes alone. An operator with two outputs for each small record overfilled it,
so a segment now also ends when its filter is full.

## What that gave up

Times are from a whole line to its verified replay, by `bench/fetch`, over 100 Mbit/s and 30 ms.

| Epoch | Filters | Cluster down | A node up |
|---|---|---|---|
| Saturated, before commands started from a class cache (`e89bae2`) | all | 7.0 to 8.1 s, 17 to 24 MB | 4.8 to 6.0 s |
| 30 s at 1M scans/s | 94% of segments | 5.1 to 7.4 s, 10 to 38 MB | 3.0 to 3.9 s |
| Saturated | none | not run: up to 4 GB | 3.7 to 4.8 s |

So an epoch recorded under a backlog misses the ten seconds with the cluster down. That was accepted because the recorder's
whole budget is 3 to 10%, and a node can read the epoch through when one is up. Even a short backlog shows: the 6% of
segments written during warm-up are most of the 31 MB that a parcel's fetch moved.

Reading through on a node at first took 7 to 17 s for a depot's or a lane's line. Each 16 MB part was gathered into one array
and copied into a string. With reused buffers, and strings of 16 KB, it takes 1.6 to 2.6 s.

Of the 3 s with a node up, 0.6 s is `replay`, and most of the rest is starting two JVMs with an S3 client each, and their round
trips to find the cluster. One command for all three steps is the obvious way under the goal.

A paced run of a bounded folder had filters in only 8% of its segments. A source that waits for a slower one is never seen to
catch up, so the pipeline counts as behind. The benchmark follows its input instead, as a live pipeline would.

## Filters under a backlog, in 0.3.0

Incidents are likeliest under load, so filters are now always built. Simply turning them on (`9cb872a`) cost 70 ns a scan: 14 ns for
each addition, where a loop alone took 2.2. The guess was the five shifts. The cause was that a filter of 16 KB leaves the caches between
two batches of its task.

| ns, in a loop alone | Filter in the caches | In memory |
|---|---|---|
| Five shifts | 2.2 | 35 |
| A pattern from a table, rotated | 1.0 | 19 |

Hashes now gather 2,048 at a time, and the filter is read through in order before they enter it (`c8cc8a8`). In profiles the additions fell from 5.8% of the
tasks' time to 2.7% by gathering, and to 1.0% with the reading. Hashing a line of 128 bytes took 21 ns with wyhash, 14 with CRC32C, 12 with the hash of state,
and 9 with one multiplication a word, which was kept. Filters and anchors together now cost 30 ns a scan, against 58 in 0.2.0 when it built them.

A segment used to end at 6,000 hashes, which took 6.9 bytes a scan. It now ends when its filter's mistakes would cost a reader 4 KB on average. A
mistake about a key costs a short segment of the log, and one about a line a megabyte of output, so filters of keys get twice as full. That takes 4.0 bytes. With 6 KB it took 3.6, but finding a line read 13 to 32 MB
instead of 8 to 18.

Packed rows put three times the events in a segment, and a busy key's fetch grew with them, which a test caught. Anchors are now 4 MB of log and output
apart, and go only to keys that the segment before had too (`16d90fce`). They take 0.3 bytes a scan, against 1.1.

With the cluster down, eight lines of a saturated epoch of 14M scans moved 14 to 30 MB each. On a machine with twice as much work as cores they took 9.7 to 12.9 s, and in a
quieter moment, before the last changes, 7.4 to 9.6 s. Before filters it was minutes.
