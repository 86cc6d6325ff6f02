# Keeping sources together in event time

## The problem

An operator's watermark is its slowest source's. When source tasks drift apart, timers fire late and state that should have
gone stays. Inside one task this is easy: read from the file that is furthest behind. Between tasks nothing ties them, and on
three nodes with four tasks, one node carries twice the work.

## Options

| Option | Verdict |
|---|---|
| Nothing | Measured below. |
| A limit in event time, as Flink has | Not built. Any figure throttles a backfill of sparse data or does nothing for dense data, so the user must tune it. |
| The consumer declines to read from a channel that is ahead | Not built. Two consumers with stale watermarks can each hold the source that the other is waiting for. |
| The leader gathers and spreads the lowest watermark | Not built. It needs a message from every node every few milliseconds, for idle pipelines too. |
| A limit in bytes read, with the consumers' watermark riding back on credit | Built. |

A task remembers its watermark at even steps of its reading, and waits while the one from 128 MB ago, divided by the
parallelism, is still above its consumers'. The slowest task never waits. A waiting task sends all that it holds, forwards
barriers, and asks one consumer for news with an empty batch.

## Numbers

`bench/run --cores 4 --nodes 3 --parallelism 4 --capture none` on 30M scans, one run each, output checked. "Nothing" is
`Lead.tooFar` made to return false.

| | Due timers that fired before their parcel's next scan | Scans a second | Scans a CPU-second |
|---|---|---|---|
| Nothing | 47% | 1,554,000 | 399,000 |
| The limit in bytes | 88% | 1,473,000 | 391,000 |

The 5% in speed is within what single runs differ by.

## What went wrong

Followed files are exempt, since one that stays quiet would stop all the others. And a rate-limited task that was waiting for
the others counted as having a backlog, so its logs were neither compressed nor indexed: 92% of segments had no filter. It
now gives up the lines that fell due while it waited.
