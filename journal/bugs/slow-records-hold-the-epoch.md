# Slow records held the epoch

**Found by** the independent check of what the project admitted, a model.

**How it showed.** With 5 ms for each record, a backlog published nothing for 186 s. With 100 ms, `rescale` had not returned after 560 s, and automatic scaling could not grow. A slow `map` in a source did the same.

**Cause.** A barrier waits behind all that a task has taken on, and that was bounded only by bytes: 1 MiB in a queue, and 64 KiB in a read.

**Fix.** Queues, batches, reads and slices of timers hold what was worked off in the last quarter of a second (`RecentWork`). They start at a record or a few, and double. Records can still turn slow after many have queued. The watchdog sees that (`Swamping`), and the leader runs the epoch again with short queues (`Caution`).

**What failed on the way.**

- At first every input began with one record. Out of order, the watermark rises between batches, so timing then chose which records of a small file were late, where 0.5.0 had taken the file whole. Taking only the first 64 KiB whole was not enough: a tester, a model, got totals from 4,966 to 4,982 for a file of 110 kB, where 0.5.0 always gave 4,995. An input whose watermark is used now goes whole until a read takes 2 s, or the epoch runs again.
- A floor of 512 bytes let 20 records queue, which is 2 s at 100 ms. With that, and an epoch that counted from the leader's first word of input, output paused for 16 to 18 s.
- A cautious attempt could itself be called swamped before it had committed, and so for ever. It now has three epochs first.

**Tests.** `BacklogAndBarrierTest` on real tasks, `SlowConsumerTest` and `SlowRecordsTest` by a clock that the work moves, and `EpochLengthTest` in the simulation.

**Measured** on three busy cores, with a backlog of 200,000 records for an operator with timers. Pauses were sampled every 0.3 s.

| Work for a record | First output | Longest pause after that | `rescale` |
|---|---|---|---|
| 100 ms, on two nodes | 6 s, after a restart | 2 s, among the short epochs | 2 s |
| 5 ms | 6 s, after a restart | 14.7 s | 2 s |
| 1 ms | 17 s | 14.5 s | 2 s |

At 1 ms the first read is whole, and its queue is too short to count as swamped. So that one epoch outlasts the manual's 15 s.

**Cost.** Each batch is now answered with its credit. Throughput was not measured. A slow pipeline restarts once unless it began small, and repeats that epoch's lookups. Its batches are smaller from then on, so more of the records that are out of order by more than the lag are late.
Below feature level 6, queues between nodes keep their whole megabyte, which 0.5.0 narrowed to an eighth, and no epoch runs again.

**Still open.** A barrier still waits for the timers that [a record in its way must follow](one-keys-timers-hold-the-epoch.md).
