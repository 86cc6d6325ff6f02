# Payload at the receiver, or merge order alone

## The problem

A task's input is a function of its producers' inputs, so a keyed task's log need not hold it. The
order in which it took batches is enough, if replay runs everything upstream again. That makes
recording cheaper and replay dearer. We built it to see by how much.

## What was built

Commit ef1a505 has the prototype, and e08f0c7 removes it. It records on a real cluster and replays
from the listed capture, checking the trace and trailer of every task that it runs.

| `-Dreprise.record=` | A keyed task logs | A source logs | Replay needs |
|---|---|---|---|
| unset (today) | Each batch, and an index | The raw lines | The task's own log and snapshot |
| `order` | Each batch's channel, length and watermarks | The raw lines | Logs and snapshots of all tasks upstream |
| `offsets` | The same | Each read's offset and length | Those, and the input files, unchanged |

All three log fired timers and the trace, without which a replay could not name its first divergent
event. The other two have no key index, as there is nothing to index.

## Recording

parcel-eta. Bytes are from `bench/run` on 10M scans at saturation, so uncompressed. CPU is from three
rounds of 14M scans after warm-up, with all four running at the same time on 16 cores at a load average near
100. Their store dropped what it was given, so the cost of uploading, which goes with the bytes, comes on top.

| Recorded | Log bytes a scan, 4 tasks | 64 tasks | CPU ns a scan | Median over nothing, by round |
|---|---|---|---|---|
| nothing | 0 | 0 | 1,654, 1,412, 1,439 | |
| payload | 345 | 348 | 2,044, 1,640, 1,477 | 16% |
| order | 193 | 196 | 1,692, 1,511, 1,500 | 4% |
| offsets | 25 | 27 | 1,815, 1,497, 1,472 | 6% |

The CPU figures are noisy, and payload's include a key index that was later left out at saturation.

## Replay

One task's 4 s epoch, of 4.5M to 4.9M scans, from a local directory in a fresh JVM. Times are medians of three, at load
averages of 50 to 100. The replay is on one thread.

| Task | Recorded | Tasks run | Events run | MB read | Seconds |
|---|---|---|---|---|---|
| `track`, 1 of 4 | payload | 1 | 1,233,293 | 92 | 3.6 |
| | order | 5 | 6,178,963 | 834 | 5.2 |
| | offsets | 5 | 5,823,458 | 785 | 5.2 |
| `estimate`, 1 of 4 | payload | 1 | 827,810 | 51 | 2.7 |
| | order | 9 | 11,718,163 | 949 | 8.1 |
| | offsets | 9 | 11,100,931 | 901 | 7.8 |
| `track`, 1 of 64 | payload | 1 | 70,138 | 5.4 | 1.8 |
| | order | 65 | 4,635,710 | 792 | 4.7 |
| | offsets | 65 | 4,552,745 | 778 | 4.1 |
| `estimate`, 1 of 64 | payload | 1 | 42,026 | 2.7 | 1.6 |
| | order | 129 | 9,238,012 | 870 | 8.0 |
| | offsets | 129 | 9,181,440 | 866 | 7.0 |

One depot of `estimate`, by `reprise fetch --key` and `reprise replay`, took 3.9 s with 4 tasks and 2.8 s
with 64, from bundles of 249 and 215 KB. The prototype has no separate path for a key, because there is
nothing to save: a depot's input comes from every parcel's state, and nothing says which parcels before
they have run. One key costs what the `estimate` rows say.

## Decision

Payload stays at the receiver.

- Order alone is not cheap by itself. The sources' raw lines are half of the bytes, and it keeps them.
  The large saving comes only with `offsets`, where a capture stops being one when its input is
  compacted or expires.
- Replay with payloads shrinks as a pipeline widens. With order alone it is always the whole pipeline:
  320 times the bytes at 64 tasks. By arithmetic, 870 MB takes 70 s at 100 Mbit/s against a target of 10, and
  that is a 4 s epoch with little state. It grows with the epoch and with all state upstream.
- Any nondeterminism upstream, or one lost log, would make every task below it unreplayable. With
  payloads, the sources' logs can be shed and the rest still replay.

The seconds on a local disk were closer than expected: 1.5 to 5 times, since start-up and the JIT take
most of a short replay. It is the bytes that decide. A node could re-execute and send the laptop a
bundle, but a capture must also be usable with the cluster down.
