# SQL's expiry

## The problem

Each operator timed its own copy of a row. Four mechanisms kept the copies in step: sending a result again, a weight of 0, a `DISTINCT`'s repeats, and a second flow. Eight bugs came from their gaps, and two were open in 0.6.0.
`RandomExpiryTest` runs random queries with and without a lifetime, on rows that all keep coming. On 0.6.0, 17 of the 38 queries of its first 40 seeds that compiled gave a wrong answer.

## The rule

A row's time of writing is set once and travels with it, and every copy's deadline follows from that time. `StateTtl` states the rest.

| Question | Options | Choice |
|---|---|---|
| How do dates travel? | A record around the row, or one more field beside its columns | The field, so that a trace shows the columns as before. Rows get it only on their way from one expiring operator to another. Stored rows never have it. |
| Which of several equal rows does a renewal keep? | All, the oldest, or the one with the deadline that it replaces | The last. With the others, a row that keeps coming keeps its expired twins alive, and a twin that returns is there twice. |
| What is a pair's deadline? | The later of its rows', or the earlier | The earlier says when a row may return, and moves far less often. Alone it would lose results: an order that was paid after 20 of 24 hours could not be shipped after 30. So a copy is also kept for a lifetime from when it came, which makes a long queue harmless too. |
| What does a renewal do that finds nothing? | Count as a new row, nothing, or bring the row back quietly | It brings the row back where that is exact, and otherwise does nothing. |
| How coarse are deadlines? | An eighth of the lifetime everywhere, or only where they travel | Only there. A lone deduplication for 24 hours should not last for 27. |

**A wrong guess.** Random queries that 0.6.0 compiled were upgraded in mid-run, and 4 of 30 then differed, 3 by giving a row twice. At that time a renewal that found nothing counted as a new row, which seemed to be the cause. With that changed, 5 of 30 differed.
Two failed because state that 0.6.0 had not been renewing expired before its first renewal. Such state now gets one more lifetime. The price is paid once: idle rows there last up to twice as long, and one that returns meanwhile is kept beside its old copy. Replacing that copy would instead lose a live twin for good.
The other three had a top-N, which in 0.6.0 an equal row did not renew. Its keys expire as that release promised.

## Stops

Expiry's clock is the wall clock less a number that is fixed for each attempt. The leader notes the time in each snapshot that has clock timers, and derives the next attempt's number from the snapshots that it starts from. So one rule covers a stop, a crash loop, a step back, a fork and a restore. The number is in each log's header.

- **A number for each task** would need no message, but an operator that an upgrade adds has no snapshot, and its dates must agree with the others'.
- **Timers on that clock** would spare each key one needless visit after a stop. But production, trials and the test kit each fire timers, and a script must still run on nodes of 0.6.0. So a timer stays on the wall clock, and sets itself again if it is early.
- **A frozen cluster** was missed at first. With all nodes suspended for 20 s, the attempt carried on and its state expired. The leader now ends such an attempt without a commit, if it is a script's.

## Cost

These are one node's seconds of processor time, three runs each, on three cores of a busy machine. The first run of the first row includes warming up. The two builds also differ in their engines.

| Script | Lifetime | 0.6.0 | Now |
|---|---|---|---|
| A join of 3M rows with 1M | None | 11.5, 6.2, 4.2 | 14.1, 7.6, 6.4 |
| The same | 1 h | 15.3, 13.5, 13.1 | 21.3, 14.7, 13.9 |
| A sum of 3M rows by 1M keys | None | 2.9, 3.3, 3.6 | 4.5, 3.4, 3.1 |
| The same | 1 h | 8.4, 8.3, 8.6 | 7.9, 8.7, 8.5 |
| 3M scans of 5 distinct regions, joined with 2,000 depots each, and counted | 16 s | 10.2, 10.1, 9.2 | 3.5, 3.4, 4.1 |
| The same with a second join in place of the count | 16 s | 9.6, 9.3, 10.5 | 4.0, 3.9, 3.8 |

The first row looked like a loss, so both compilers' jars were run in turn on one node. After the first round, 0.6.0's took 5.6, 7.2, 7.4, 3.8, 5.3 and 4.7 s, and the new one's 6.3, 5.8, 4.3, 4.2, 4.8 and 4.6 s.
