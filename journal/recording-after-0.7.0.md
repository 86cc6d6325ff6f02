# Making recording cheaper after 0.7.0

## The problem

Recording cost about 17% of parcel-eta's throughput and 19% of visits', and the target is 10%. This round asked for three points less on both, with no weaker verdict,
and with at most a fifth more time from a line to its replay. **Both were missed.** Visits gained one to three points, and parcel-eta nothing that we could show.

## Method

`bench/steady/run` runs a recorded and an unrecorded node at the same moment, on an endless backlog, with the store in memory. Visits reads files there, not Kafka. Output is not checked, and only the last epochs are checked for gaps.
**One pair is uncertain by about three points,** even on a machine that runs nothing else: two like nodes took 1,786 and 1,900 ns a scan. So the parts below come from profiles and from `bench/lines`.

## Where it went

These are ns an event, on a Xeon, by one profile of a recorded node less one of an unrecorded node.

| Part | parcel-eta | visits |
|---|--:|--:|
| Writing the logs to the store, and deleting them | 53 | 100 |
| Packing the source's lines | 32 | 78 |
| Listing timers | 19 | 63 |
| Hashing state, and tracing events | 43 | 25 |
| Filters, anchors and marks | 29 | 10 |
| Packing traces, copies and checksums | 23 | 34 |
| Three points of the cost are about | 48 | 75 |

## What was kept

No format changed, and 0.7.0 and this release each audit the other's logs of both pipelines as identical.

| Change | Gain by itself | Cost |
|---|---|---|
| A field that recurs only sometimes is looked up among the words only if that spares 16 bytes a value | 31 ns a line of visits, and 80 of order-ledger. None for parcel-eta, exams, traces or royalties. | 2.6 and 8.4 more bytes an event, which are 1.5 and 2.6% of the logs |
| The search is compiled into the parser, for the length of the field's words | 9 and 7 ns more | Larger parsers |
| A timer's key is not hashed again for the log | 12 ns of visits, and 5 of parcel-eta | |
| Timers are packed a column at a time | 5 to 9 ns of visits, and 1 of parcel-eta | |
| Hashing a value in place checks its bounds once, long keys are copied by words, and nibbles are packed in pairs | None that showed alone | |

## Whole runs

The command was `bench/steady/run --warm-up 40 --epochs 5 OLD .`, and the figures are the cost in percent. `f8f199701` also has this round's other changes.

| Machine | Pipeline | 0.7.0 | Median | `f8f199701` | Median |
|---|---|---|--:|---|--:|
| EPYC, 24 cores | parcel-eta | 16.1 12.8 20.4 15.8 15.0 20.0 16.4 11.8 13.5 17.0 17.4 14.1 | 16.0 | 15.7 18.1 17.6 17.0 16.6 23.8 21.4 16.5 20.5 19.2 18.3 20.1 | 18.2 |
| | visits | 20.7 20.7 18.9 18.7 21.1 19.5 20.0 14.6 14.3 19.7 19.4 18.8 | 19.5 | 23.6 17.9 17.4 15.2 21.3 19.9 17.0 20.7 19.6 15.8 15.7 22.6 | 18.8 |
| Xeon, 4 cores of a busy machine | parcel-eta | 18.0 16.1 20.0 18.2 15.4 | 18.0 | 16.4 16.9 17.4 16.6 18.7 | 16.9 |
| | visits | 20.2 19.2 21.5 21.9 | 20.9 | 19.2 17.3 14.7 18.2 | 17.8 |

The EPYC's host was short of cores for the fourth to the ninth pair. Two more runs there, and one on the Xeon, gave no figures, since the script wrongly wanted two epochs to be still listed.

**parcel-eta looks two points worse than 0.7.0 on the EPYC, and we don't know why.** These changes are probably not the cause: beside the commit before them, 18 shorter pairs gave a median of 17.5 with them and 18.3 without.
In both series the checkout that was named second did worse, so the script may favour the first. On the Xeon, two profiles put today's recorded node 2 and 3% behind that of 0.7.0, a third of it in the JIT.

One run of `bench/fetch --epoch 10s --samples 1` on 2M scans took 4.6 to 7.7 s from a line to its replay, and 4.9 to 7.9 s with 0.7.0.

## What failed

Packing a line of visits took 78 ns, and each of these left that as it was, or made it worse.

| Guess | Trial | ns |
|---|---|--:|
| The search has too many instructions | Masks from a table, and then the search in line | 75, 78 |
| Its outcome is mispredicted | [Work out both forms, and choose with no branch](paths/words-without-a-branch.patch) | 76 to 86 |
| A store to an address that is not yet known holds up later loads | [Pack a series' values after all are matched](paths/packing-last.patch) | 97 |

Only leaving searches out helped. The two fields that were found only sometimes cost half of the time, and spared under 3 bytes.

## What was not built

- **Timers that do nothing could go unlisted.** That would now gain about 60 ns of visits and 15 of parcel-eta. But a key's replay, its chain and a trial all go by that list, and a mistake there is a wrong verdict. It is the next thing to build for visits.
- **A backlog's logs could do without filters.** That is about 30 ns of parcel-eta. But [a line then took 14 to 75 s to reach its replay](trace-by-replay.md), and a saturated cluster has no idle node to make them later.
  Keys can't be left out alone without a new format, since they share a filter with lines.

Both together would only just give parcel-eta its three points. What stands in the way of 10% is in the first table: the largest part is the bytes, and a quarter of parcel-eta's are hashes, which can't be packed.
