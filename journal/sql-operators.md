# SQL's operators, and the oracle that holds them to Flink

## The problem

The prototype kept its operators in string templates, and lacked all that needs ordered state. Flink's rules are many and mostly unwritten, so nothing could be trusted that had not been compared with it.

## Decisions

**Each operator is a `process` on the public API.** A script's jar can then hold its own copy, and replay, `trace` and rescaling needed no work. The only addition to the API was `countLate`.
The rival, new kinds of operator in the engine, was not built: it would let a release change a running plan.

**An aggregate's totals are one generated flat record.** A row costs one read and one write of the key's value, however many aggregates there are. `DISTINCT` calls of one column share a map, with a bit for each.
The totals' fields are named by position, so renaming a column keeps them.

**A time column carries a delay.** Flink's interval join holds the watermark back, and the API can't. So the planner notes how far the watermark may be ahead of each time column, and later operators add that to their timers.
A session adds 1 ms, since it waits for a row at exactly its end. Only a column with no delay can use the engine's own windows.

**A result function is told the kind of change, and may drop it.** That one mechanism gives upserts without tombstones between them, the offset of a top-N, and the versions for a temporal join.
Weights alone were not enough: a retraction carries the old row's time, and would have erased the version before.

**A top-N keeps the key of its last row in the key's value.** A row that misses the top reads nothing else. On updating input, a retraction must find its row among those that tie with it.
Appending all other columns to the sort key did that, but stored each row twice, so now a hash of them is appended.

**A cumulating window adds each row once.** Totals that merge are kept for each step. Others, such as `DISTINCT`, hold rows until their step closes, and share one set.

## What the oracle found

In Reprise: `NOT IN` of an empty subquery gave no rows, `TIMESTAMPDIFF` rounded negative months down, a window's deduplication broke ties the other way, and `COUNT(*) OVER`, `REGEXP_SUBSTR` and a cast of a boolean to a number were refused.

In Flink 2.3, where its batch mode or a count of the input agrees with Reprise:

- A top 1 by a value never retracts the rows that it replaces, when it writes Debezium's JSON. That includes Nexmark's q9.
- A top-N with an offset, on updating input, retracts rows that it never gave.
- A window whose argument is a `UNION ALL` reads one branch, in both modes.

Testing on a cluster found two faults that the oracle could not. An upgrade that dropped a `NOT NULL` added a count to the totals, which began at zero, so their layout no longer depends on that.
A temporal join with a deduplicating view lost versions that arrived out of order, just as Flink's does, so it now takes the rows beneath the view.

A wrong guess: that Flink and Calcite 1.42 could not share a JVM. Flink's planner has a class loader of its own, and only Janino clashed.

## Speed

These are single runs on a loaded machine, with one task, 1.5 million events, and the profiler on for Reprise. They show where to look, and are no benchmark.
The command was `sql/oracle/run time ENGINE CHECKOUT 1500000 QUERIES`.

| CPU µs an event | q1 | q4 | q5 | q15 | q17 | q19 |
|---|---|---|---|---|---|---|
| Reprise, recording everything | 3.0 | 9.9 | 6.3 | 7.5 | 4.5 | 10.2 |
| Flink, with mini-batches | 5.7 | 11.8 | 9.3 | 10.7 | 6.7 | 11.5 |

The geometric mean of the ratios is 1.4, against a gate of 3. The profile is flat. Top-N and `GROUP BY` had 8% of all samples each, seeks in maps 7%, and parsing timestamps 5%.

[The speed of SQL](sql-speed.md) goes on from here.

## Long values, deep matches and expiry

A key of state has at most 64 KiB. Keeping every joined row under a hash would have cost all rows a second map, so only a long row goes by its SHA-256. A long text under `MIN` is sorted by its first 4,000 bytes, and those that tie are compared whole.

RE2/J would not overflow the stack, but it lacks Java's lookarounds and back-references. So a match that overflows is made again on a thread with a deep stack.

The engine's `expireAfter` goes by event time and by entry, so it would part a count from its distinct values. `StateTtl` uses one clock timer for each key instead, which is recorded. Its deadline is rounded up by at most a second, so a busy key seldom moves it.

Kafka's partition is not in a source's log. Adding it to `Message` would have changed that record and the log's format, so the input adds a header when a script asks for one.

## Left to try

1. Give `NOT IN` an anti join of its own, in place of a join with two counts.
2. Let the engine's windows take a time from a function, so that zoned, delayed and updating hops share panes too.
3. Add `COLLECT`, `JSON_QUERY` and `JSON_OBJECT`.
4. Let a stateless step read its task's watermark, so that `CURRENT_WATERMARK` need not run on one task.
