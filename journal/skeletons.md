# Parsing by skeleton, and logging only the values

## Problem

A scan's line of 168 bytes was half of its log, and an order event's 560 bytes two thirds of it. Under a backlog nothing was compressed,
since zstd takes about 280 ns a scan, so recording cost far more than a tenth. Nested events were also slow to read: lists, optional
fields, UUIDs, times and decimals all went by way of their binary form, and a producer that put `@type` last had each object read twice.

The parser already visits every value, and the rest of a line is the same from one line to the next. So one pass can both parse faster
and log less.

## Method

Figures are from `bench/lines`: one thread, thread CPU time, 48 MB from the start of 64 files in reads of 64 KB, with each way taking its
turn on each read. The machine was shared and overloaded, and the general parser's time for the same scans ranged from 98 to 166 ns
between runs. Compare within a row only. Bytes include definitions, which are written again after every 256 KB.

| Input | Bytes | Packed | General parser, ns | By skeleton | And packing | Unpacking |
|---|---|---|---|---|---|---|
| Scans | 167 | 20.3 | 126 | 83 | 116 | 198 |
| Scans, in the quietest run | | | 98 | 68 | 87 | 174 |
| Long ids | 252 | 20.3 | 153 | 102 | 125 | 204 |
| Non-ASCII ids | 193 | 20.3 | 369 | 179 | 198 | 242 |
| Reordered, with unknown fields (f64c285c) | 240 | 30.7 | 282 | 118 | 188 | 330 |
| A new order on each line | 240 | 39.7 | 561 | 483 | 634 | 663 |
| Order events | 560 | 115.5 | 3,006 | 496 | 790 | 966 |

Those are at e6dda37a, except that the quietest run was at f64c285c. Order events have since come down to 111 bytes.

**Packing missed its aim of 10 ns a scan.** It takes 19 to 33 ns here, which is a fifth to a quarter of the general parser's time.
On order events it takes about 300 ns, of which over half is looking strings up among the words.

## What a skeleton is

A prototype learned a few whole lines and compiled a parser for each. That can't hold order events, where producers, kinds, optional
fields, nulls and lengths of arrays multiply. So each object or array has its own *forms*, and a form is some *series* of members that
have always come together. A flat line is one series, and so is as cheap as in the prototype. An optional field is a series of its own,
and shuffled lines have one for each member.

Forms are told apart by how they open, since producers that order or space fields differently nearly always start differently. That also
names the case of a sealed type whose `@type` comes last, without a search.

The stored form has only pieces and holes. Its reader needs no types, no JSON and no generated code, so learning can change freely
without a new format.

Two designs were reasoned about and not built. Interpreting the skeleton would need no JIT, but a dozen dispatches a scan would cost what
the general parser does; the unpacker is such an interpreter, and takes twice the generated parser's time. Packing inside the general
parser had measured 45 bytes and 24 ns more in the prototype, and leaves nested events slow.

## Steps that were measured

| Change | Before | After |
|---|---|---|
| Ids in six bits a character, and nested values inside their parent's piece (4c3722ba; before, f64c285c) | 125.8 bytes an order event | 115.5 |
| No code for a nested value's first piece if it can have no other, and words counted across fields | 115.5 | 112.4 |
| A word needs two sightings in the sample, not three | 112.4 | 111.0 |
| Looking up fields of which 12% recur, not 25% (not kept) | 111.0 | 111.0 |
| Non-ASCII ids from a template that is decoded once (4c3722ba) | 0.86 of the general parser's time | 0.48 |
| Shuffled members found by a table, not by trying each (2e24889c) | 1.07 of the general parser's time | 0.87 |
| A flat table of words, compared as four longs (4c3722ba) | Packing added 0.11 of the general parser's time | 0.10, which is noise |
| The unpacker copies a template whole, and then fills in its digits (4c3722ba) | 1.8 times the general parser's time | 1.6, which is noise |

Shuffled lines stay slow because each member is a branch that can't be predicted. Packing them costs 150 ns, and we did not find out why.

## Messages

A message's line has its offset, timestamp and key before the value. The numbers are logged as differences, Base64 as its bytes, and a
key that comes again in the value as its place there.

The alternative was to log Kafka's compressed batches as they were fetched. We sized it without building it, on 40,000 keyed messages in
Kafka's record layout, in batches of 16 KB at zstd's level 3:

| Bytes a message | As a line | Kafka's batches | Packed | Packed, then zstd 1 |
|---|---|---|---|---|
| Scans | 204 | 42 | 26 | 16 |
| Order events | 619 | 199 | 122 | 104 |

Packing is smaller, and does not depend on producers compressing, which by default they don't. Batches would still win for Avro or
Protobuf from producers that do compress, since those values are only logged as their bytes.

## Staying deterministic

What has been learned depends on timing, and a replay learns something else or nothing. So a skeleton must never change a result.

- Generated code gives no errors. Whatever does not fit, or throws, is parsed again from its start by the general parser.
- That constructs some records twice. A constructor that reads the clock would then use up another reading in production than in the
  replay. So constructors' bytecode is checked, and a type with one that does more than compute is only matched and packed by the
  skeleton, and made by the general parser.
- Strings are never shared between records, although caching the words would be faster. Code that wrongly compares them with `==`
  would otherwise act differently in a replay.
- A piece or a word is defined in a log only once a line there has used it. Otherwise a name from the sample would outlive the purge
  of its own epoch.

`SkeletonTest` draws producers with random habits for six types, lets the skeleton be learned, and then damages two lines in three. Every
record, error and position must be the general parser's, and every read must unpack to its exact bytes. It also requires that packing
gains something, so that it can't pass by fitting nothing. That check found that the search for `@type` stopped at a tab.

## Costs

Learning from 1,500 lines and generating the code held one task for 160 ms on scans, and 290 ms on order events, in a cold JVM. The
source's other tasks go on meanwhile with the general parser, and log plain lines: in a run of only 3M order events that adds about 4
bytes an event. Order events make about 25 classes of under 1 KB of code each. The larger steps, such as times and UUIDs, are compiled once
and not inlined, and the forms were all optimised within about 3 s on four busy cores.

An object whose keys are data, such as a map keyed by ids, is logged as it is. So are CSV and text.
