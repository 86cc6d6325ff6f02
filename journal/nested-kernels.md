# Realistic events: codecs, and kernels that leave them encoded

## The problem

order-ledger ran at 1.5 times Flink, and the target was 3. It is the pipeline most like users' traffic: nested events, UUIDs, times, decimals, optionals and lists.

## Method

Shares are from async-profiler on a real node, with 8M events on four Zen 5 virtual cores, in ns an event. The machine was busy, and the same code took 1.0 to 1.65 times as long from one
run to the next. Parsing hardly changed, so it is the yardstick within a run. No change here was resolved by whole-run timings alone.

| At ac02521c | ns | | ns |
|---|---|---|---|
| Parsing and packing lines | 727 | Finding and changing state | 620 |
| Writing and reading rows | 491 | Finding due timers | 202 |
| Decoding and encoding state | 410 | Snapshots | 212 |
| Printing | 226 | Reading files | 233 |
| Packing and unpacking batches | 319 | Traces, logs, staging and uploads | 461 |
| The functions, edges and loops | 518 | Collector | 126 |
| Compilers | 1,599 | The rest, with start-up | 573 |

Of all that, 865 ran in the interpreter or the quick compiler's code. So warming up was over a third of such a run, and no other part over a ninth. Even with codecs and printing free, the pipeline
would have been only a fifth faster.

## First design: better code for objects

| Change | Rows | State | Kept |
|---|---|---|---|
| As it was | 491 | 410 | |
| The shared coders forced inline, beside parsing that was 6% slower | 466 | 385 | no |
| Optionals, lists, cases and scalars spelled out in each codec; strings of 8 to 32 bytes with no branch on their length; a list class of our own; a decimal's digits from its field (4ec724aa) | 390 | 362 | yes |

That is a sixth of the codecs, and 2% of the run. We had expected half. Alone and warm, an event decodes in 78 ns, and in the node it took 189. The guess that fresh memory was the
difference was wrong: a young generation of 16 MB made nothing else faster, and its collections cost 800 ns more.

Two ideas were sized and not built. A list that decodes itself when first read would have saved about 50 ns, as it must still be passed over. Copying the bytes of a component that is the same
object as before would have saved about 90, and no decoding.

## Second design: no objects

[Kernels](kernels.md) took only flat records. 46ca1c15 gives them three more sorts of value.

- **What is nested stays canonical bytes.** A field is found only if the function reads it, and a record, optional or list that is only passed on is copied. That is right only if decoding and encoding it
  would run no code of the user's. So each nested record's constructor and accessors must be the compiler's own.
- **A decimal is one long,** with its own sum, product and comparison. Other methods of decimals, times and UUIDs make the objects and call the JDK, so little arithmetic is written twice. A value that does not fit
  declines the event.
- **A loop over a decoded list is unrolled** three times, and a longer list is declined. In order-ledger that is one event in 200.

An order's five cases, with or without state, a discount and items, make about 30 ways. Terms that all the ways below a branch need are evaluated before it, or the method would not fit the JVM's limit. That is safe,
since a term that throws too early only declines the event. But it was not free: a check for a list's end was moved above the branch for longer lists, and its stack traces cost 70 ns an event. Values that don't fit now throw
one exception that has no trace (6112eb8c).

Beside the same parsing, the keyed tasks' codecs, functions and printing went from about 1,160 ns to 950, and collections from 130 to 55. We had hoped for 600 in all. The kernel is too large for the JIT to inline
its steps, and printing two UUIDs, a time and two decimals costs what it did. [Whole runs](figures-of-other-pipelines.md#what-kernels-give-order-ledger) show about 6%. Translating it holds each task for about 0.2 s, once.

Sources still make objects for nested lines, since their fields come in any order and canonical bytes have one. Lists and nested records in an output line are printed from objects too.

## Nexmark

With few fields and long padding, a query is mostly its source. Packing the padding into six bits a character took 71 ns of query 7's 754, because each word was masked and restored to be checked. Checking all the words together
at the end (6112eb8c) took it to about 20. A row whose value is a `Boolean` or a `Long` went as a piece of bytes, and reading it showed as 29 ns in query 11. It is now a column of numbers (fd644774), which was not timed alone.

Query 3 is then 128 ns of parsing and packing, 61 of reading files, 23 of logging, and 160 of compiling at 30M events. Nine events in ten are bids that it drops, and which must still be read, checked and logged.

## Shuffled fields

A line whose fields come in a new order takes 500 ns to parse and pack, against about 120, and 300 of that is in the dispatch itself: each member waits for a load, a hash, a table and a branch that can't be predicted. The skeleton's
table and the general parser's [were the two designs](json-lines.md#field-names-that-are-not-in-the-declared-order), and we found no third.

## Each operator and format

`bench/operators --events 1000000 --spans 500000`, once, just after fd644774, on two cores of the busy machine. These are ns of the node's CPU an event, and warming up is much of each.

| Operator | Even | Skewed | Operator | Even | Skewed |
|---|---|---|---|---|---|
| Process, after the first runs | 1,110 | 810 | Interval join | 2,760 | 2,430 |
| Connect | 1,500 | 1,080 | Outer join | 3,410 | 4,340 |
| Window | 1,510 | 1,340 | Window join | 2,170 | 3,230 |
| Sessions | 1,550 | 1,590 | Timers | 2,870 | 7,440 |
| Short sessions | 2,530 | 5,050 | In time order | 2,370 | 3,630 |
| List | 1,390 | 2,230 | Lookup | 8,510 | 10,090 |

Lookups aside, the worst are still those that keep [a busy key's tree](collections.md#a-busy-key), and nothing was done for them. By `bench/formats`, reading a scan takes 132 ns as JSON, 302 as CSV and 299 as Avro,
and writing and publishing it 81, 296 and 394.
