# Making the trace by replay

## The problem

Recording should cost at most 10%, and no pipeline's logs should be larger than its input. [Earlier work](recording-cost-in-parts.md#designs) found one design that might meet both, and had built only its writing half.

## What recording costs

Recorded and unrecorded runs of each pipeline went side by side, three times, on 32 AMD EPYC cores. Each node had two cores, MinIO as its store, and the suite's input at `--scale 0.2`. There were no gaps.
Twelve nodes ran at once, and in the first round the host was short of cores.

| Pipeline | Share of the recorded run's CPU, by round | Throughput lost, by round |
|---|---|---|
| parcel-eta | 18, 5, 10% | 19, 5, 6% |
| order-ledger | 12, 14, 2% | 12, 13, 1% |
| visits | 13, 13, 18% | 15, 18, 21% |
| enrich | 9, 18, 12% | 0, 0, 0% |
| join | 17, 2, 8% | 21, 15, 18% |
| topn | 10, 2, 3% | 14, 9, -9% |

**So the target is missed,** clearly by visits, and by the median of one measure or the other by all but topn. The nodes with Kafka were not busy throughout, and enrich's least, so the CPU is the better guide.
These short runs also spend a third of their time warming up, which makes the shares smaller. [Profiles](messages-in-place.md#the-whole-process) give 10 to 16% of the rest. With Kafka, the trace, hashes and filters are a quarter to a third of that,
and packing a source's records is more. On parcel-eta they are half.

## The design

[The patch](paths/trace-by-replay.patch) logs each cause with the running counts of events and outputs and the 64-bit digest of state. It logs no routes, hashes of single events, fired timers, anchors or filters of keys.
A reader first replays the task's epoch with production's jar, checks every count and digest, and writes the full log in its own memory. The tools then work as before, and an audit of parcel-eta was identical.
With `-Dreprise.logs=lines` a node still writes the filters of output lines, and with `causes` it does not.

| Log bytes an event | parcel-eta | order-ledger | visits | enrich | join | topn |
|---|--:|--:|--:|--:|--:|--:|
| The input | 169 | 561 | 189 | 189 | 91 | 100 |
| Full logs | 90 | 321 | 176 | 110 | **107** | 98 |
| `lines` | 61 | 289 | 141 | 99 | 81 | 90 |

| CPU ns an event, in three runs in a row | parcel-eta | order-ledger | visits | enrich | join | topn |
|---|--:|--:|--:|--:|--:|--:|
| Full logs | 2,946 | 9,980 | 6,216 | 6,195 | 5,374 | 7,921 |
| `lines` | 3,095 | 10,555 | 6,294 | 6,200 | 5,756 | 7,734 |
| Full logs | 2,944 | 9,312 | 6,499 | 5,906 | 5,536 | 7,744 |

Of the other two rounds of `lines`, one ran out of time. The other met a busy host, and took from 3% less to 10% more than the full logs in the round before it. So no gain in CPU showed. The profiles bound it at about 1.5 to 3% of such a run, which is within the noise.

`bench/fetch --epoch 10s --samples 1` timed a wrong line's way to a verified replay, over 100 Mbit/s. It had 6M scans, four tasks an operator, and three cores of a heavily loaded machine. Each epoch was saturated.

| Logs | Events in the epoch | Cluster down, s | MB that `find` read | MB that `fetch` read | Cluster up, s |
|---|---|---|---|---|---|
| Full | 20M | 5.6 to 7.3 | 1 to 4 | 6 to 9 | 5.6 to 7.5 |
| `lines` | 26M | 7.4 to 9.5 | 3 to 8 | 21 to 47 | 7.6 to 9.0 |
| `causes` | 26M | 14 to 75 | 48 to 824 | 22 to 55 | 16 to 19 |

The machine was busier for the last row. `lines` meets the limits of 10 s and 60 s here, but its fetch reads the task's whole log and snapshot, so it grows with the epoch and with the state.

## The choice

We kept full logs. The design gains no CPU that we could measure, and it weakens verdicts in a way that no tuning mends. If production's code is not deterministic, it can name only the batch in which the state first differed,
where a full log names the event. And then no key of that task can be fetched, even one that replays perfectly. **So the join's logs stay at 118% of its input.**

## Left to try

1. Keep the trace and the hashes, and leave out only the timers that emit nothing and leave nothing. With columns for lists, that would bring the join under its input. [The entry on log bytes](log-bytes-of-ordinary-pipelines.md#left-to-try) has both.
2. Make the packing of a source's records cheaper, since it is the largest part of recording on these pipelines.
