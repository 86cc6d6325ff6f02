# The logs of ordinary pipelines

## The problem

Logs were packed with parcel-eta in mind, whose ids are decimal. Three of four ordinary Kafka pipelines logged more bytes than they read. No pipeline's logs should be larger
than its input, and recording should cost under 10%. **Five of the six pipelines now meet the first. The join does not, and the second has not been shown.**

## Where the bytes were

A small program read each listed log, and added up its bytes by kind of entry, and each batch's by column. The runs had 2M events (3M scans, 0.5M orders), two tasks an operator,
and a backlog, so nothing was compressed. Figures are bytes for each input event, before and after.

| | parcel-eta | order-ledger | visits | enrich | join | topn |
|---|---|---|---|---|---|---|
| Input | 169 | 561 | 189 | 189 | 91 | 100 |
| The source's records | 21, 21 | 112, 112 | 53, 53 | 53, 53 | 97, 34 | 106, 36 |
| Edges | 39, 39 | 170, 170 | 165, 86 | 75, 44 | 118, 45 | 66, 52 |
| Fired timers | 2, 2 | 15, 15 | 24, 16 | | 23, 15 | |
| Routes and hashes of state | 32, 26 | 32, 21 | 28, 17 | 11, 9 | 18, 10 | 9, 8 |
| Filters, marks and anchors | 5, 5 | 9, 9 | 8, 5 | 5, 4 | 5, 3 | 2, 2 |
| **All** | 99, 93 | 342, 331 | 278, 177 | 143, 110 | 261, 108 | 183, 98 |
| Share of the input, now | 55% | 59% | 94% | 58% | **119%** | 98% |

Each later run's output was checked, and its audit was identical. About 37 of the bytes that visits' edges lost, and 11 of enrich's, are due to another change:
a string that may be null is now seen to be the key. Runs this short fire most of their timers at the end of input.

## Edges

One JVM packed and unpacked 650 logged batches with more and more of the forms allowed, taking turns 21 times. Times are the lower quartile, on a heavily loaded machine.

| Bytes, and ns to pack and unpack a row | visits | join | topn |
|---|---|---|---|
| The forms of 0.4.0 | 70.0, 148 | 46.2, 60 | 65.6, 51 |
| And hex digits as nibbles | 56.5, 154 | 34.4, 62 | 52.0, 56 |
| And a column's prefix and suffix once | 49.4, 158 | 31.7, 71 | 52.0, 56 |
| And indexes for a few short strings | 44.4, 169 | 31.1, 73 | 52.0, 56 |

- **Hex.** A permutation of each byte turns `a` to `f` into neighbours of the digits. The search for varying bits then does the rest, so nothing is validated, and no string is refused.
  Done to each word as it was gathered, it cost 12 to 21 ns a row. As a loop of its own over the column it costs 2 to 6, presumably since the JIT can use vectors there.
- **Indexes** cost about 2 ns for each byte saved, which is more than logging that byte does. They pay only where bytes are the limit, as between machines.
- **A join's records** were one opaque piece, with the key and the time inside it again: 118 bytes. An edge nearly always carries one side, so it now has that side's columns and
  a tag that takes no room. The join's column above starts from there. Two sides that come from one operator share a batch, and stay opaque. The consumer joins the columns
  again, for 1.4% of its node's samples.

## The source's records

The plan was to pack messages by their schema. But a topic has many versions of one, and a log must be readable with none. So a guess at the format's syntax cuts a record into fields,
and writer and reader both learn which bits vary among the fields of one place and length. The same code then serves CSV and text.

| Bytes, and ns to pack | As it came | By field | zstd, level 1 |
|---|---|---|---|
| An impression in Avro | 105 | 34.7, 209 | 48.2, 315 to 416 |
| A click in Avro | 47 | 21.9, 100 | 30.0, 114 to 120 |
| A purchase in Protobuf | 100 | 33.9, 221 | 51.4, 277 to 375 |
| A page view in CSV | 109 | 41.2, 186 | 43.0, 261 to 353 |

These are the best of 25 turns on the loaded machine, and of three for zstd. **We had guessed 60 ns.** In a node it is 3.5% of the samples outside the compilers, and copying and uploading
the bytes that it saves would take perhaps half of that. So this change buys bytes with CPU, and works against the other target. A first form had masks in arrays, folded all text,
and ended each record with an empty field. It took as long, within the noise. Code that is generated for each pattern, as skeletons have, is what is left to try.

The guess errs when a small number stands before a string of 16 bytes or more, whose length is then a printable byte. Such Avro records keep 44% of their bytes, where 34% was expected.

## Hashes of state

- The top byte of each hash was logged twice. Leaving it out of the symbols saves one byte for each keyed event.
- A timer that removes its key's state has a hash that follows from the key. A bit now says so, which saves 7 to 8 bytes an event in visits, join and order-ledger.

**One digest for each batch was not built.** A key's replay has no other key's events, so such a digest can't check it, and [a key's verdict](bugs/identical-on-one-byte.md) would get weaker again.
A digest for each key of a batch would help only hot keys, and would no longer name the first event that differs.

## What recording costs now

It is not known. On the overloaded machine, two unrecorded runs of 9.6M scans on MinIO took 12.7 and 18.2 s, and three recorded ones 19.6 to 21.4 s. That series was cut short, and resolves nothing.

One short profile of each gave the recorder's own methods these shares of a node's samples, without the compilers and the uploads: 7.8% of topn, 9.2% of the join, 9.9% of visits and 14.2% of parcel-eta.
A third of parcel-eta's was the copy into the recorder's memory, perhaps its first touch. So expect a miss on parcel-eta, and on the others as the rest of the engine gets faster.
The time to fetch was not measured again. Filters, marks and anchors are as they were.

## Left to try

1. **List no timer that emits nothing and leaves nothing.** That is 15 bytes of the join's and of visits', 12 of order-ledger's, and about 1.5% of samples. The slice would have their count and one digest
   of their keys and times, which checks a whole task. A key's replay needs less: its last hash covers its wake, the slice's cursor says that it fired, and its absence from the list is production's word that it left nothing.
   What it lacks is the event's number, so such timers must be named by time and key, and must have drawn no random value. About twenty classes read `Step.inputs()` and expect every timer there.
2. **Columns for the elements of lists.** A list is one opaque piece: 12 bytes of the join's edge, and 23 of topn's, which fields' patterns suggest would be 5 and 8. With the first item, the join would be at about 95%.
3. **Leave out fields that nothing reads,** which are 23 bytes of topn's edge.
4. **A source's record by reference to its own output.** Where a record crosses an edge unchanged, its consumer's log has it, and a source's replay reads that log anyway. A bit and a digest of the read would replace
   34 bytes and all of the packing above. It conflicts with the third item, and `try` and `repair` would need the consumers' logs too.
5. **Make the trace and the filters by replay.** It has since been [built and measured](trace-by-replay.md).
