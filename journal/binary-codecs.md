# Derived binary codecs

## Problem

By hand, encoding parcel-eta's three edges takes 69 ns a scan and decoding them 121. Users should get
that from plain records, with bytes that are canonical and that outlive the class.

Figures are ns a scan for all three edges (six strings, twelve numbers and a boolean), from
`bench/codecs/run` on a shared Xeon. Repeat runs usually differed by 5%, at times by 25%, so small
differences below are not established.

## Shape

A class gives an Avro schema, and the schema gives a `Shape`, which needs no classes. Codecs, JSON and
resolution all work from that. Each record gets a hidden class that reaches it through constant
method handles, so it may be private or in another class loader, and is unloaded with it. Generating
everything for parcel-eta takes about 150 ms in a cold JVM, and loading Avro 150 more.

## Encoding: from 157 to 57

| Step | Encode | Decode |
|---|---|---|
| Varints without branches, by shifts; strings by a `charAt` loop (b78d25d) | 157 | 97 |
| `Long.expand` and `Long.compress` for the shifts | 142 | 91 |
| One reservation a record, offset in a local, strings by the word (824131d) | 55–59 | 85–97 |

Strings were the largest cost. These ways of copying one were compared in a single trial build,
which was not kept:

| Copy | Encode |
|---|---|
| `charAt` loop | 122 |
| Four characters at a time, unrolled | 121 |
| The same in a loop | 142 |
| `getBytes(ISO_8859_1)`, then words | 126 |
| The deprecated `getBytes(int, int, byte[], int)` | 93, but it silently truncates wide characters |
| The string's own array, by overlapping words (chosen) | 88 |
| No copy at all | 71 |

No public method says cheaply whether a string is Latin-1, so the fast correct way needs
`--add-opens java.base/java.lang`. Nodes have it. Without it every string takes the path that wide
strings need anyway, with the same bytes, and encoding costs 184.

## Decoding: what did not help

- **Sharing short strings through a cache** (394b2cb). Seven of a scan's ten decoded strings are
  depots, so this looked like a large gain. Decoding went from 89 to 82 and parsing did not move. In
  the pipeline on two cores, one run each gave 547,000 events a CPU-second with it and 528,000
  without, inside the noise. It also makes `==` on two strings depend on what other tasks decoded,
  so code with that bug could not be replayed. Removed.
- **String's private constructor**: 83 against 89. Too little for relying on more of the JDK's insides.
- **A smaller young generation, or other allocation prefetching**, on the guess that fresh memory was
  the cost: nothing beyond the noise.

In a profile of the whole pipeline, codecs and JSON together took about a fifth of the CPU, and
compiling them on their own under 1 s of the JIT's 14 s.

## Choices of format

- **Lone surrogates** get three bytes each (WTF-8). The JDK writes `?`, which would merge distinct
  keys; refusing them would stop a pipeline over a `substring` through an emoji.
- **Instant and Duration** are seconds and nanoseconds. Avro's timestamps lose either precision or
  range, and `Instant.MAX` is a common sentinel.
- **Resolution** rewrites old bytes as new ones, and the usual codec reads those. It follows Avro's
  rules, and is tested against Avro's resolver, but is stricter in two ways. Avro accepts a removed
  enum constant or union branch and fails when it meets one, which here would be in production, so we
  refuse at once. And to Avro a renamed field is one lost and one gained, which would silently zero
  state, so losing and gaining a field of one type is refused unless `@JsonName` links them.

## A bug that only a profile showed

A schema that had been stored as text did not equal its original, because a default of `0L` parses
as `0`. So every edge was read through resolution: the answers were right, only slow. Defaults
now have the types that parsing gives them, and a test holds that.
