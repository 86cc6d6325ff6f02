# Types that are not records

## Problem

A Flink job's own classes were refused: POJOs, Lombok, Kotlin, Protobuf, Avro's generated classes, generics and arrays. By then five pieces
of generated code looked at a record's components (codecs, rows, the JSON reader, its printer and the skeleton parser), and each was still being rewritten for speed.

## Options

| Option | Why not |
|---|---|
| Teach each of the five about fields, getters and builders | Not built. Every later change to them would have to keep every sort of type working. |
| Opaque bytes, as with Kryo or `toByteArray` | Not built. Protobuf's bytes are not canonical (maps), and `show`, `find`, upgrades and packing all need fields. |
| **Generate a real record for the whole type, and convert at the top** | Chosen. The five see only what they knew, and three calls know about stand-ins. |

A stand-in has its original's name in a class loader of its own, so schemas and errors speak of the user's class, and a record can become a class in an upgrade.
Conversions are trees of method handles and records, which the JIT inlines. Dates and `BigInteger` are scalars instead: as strings in a stand-in, they would be parsed at every hop,
and an upgrade from `String` would pass its check and fail later.

## Cost

ns to write a value and read it back, from `bench/types/run`, one run on a shared machine, so only large differences mean anything. [The manual](earlier-figures.md#types) has the current figures.

| Value | Reprise | Flink |
|---|---|---|
| A record of five fields | 103 | 455 |
| The same as a class | 105 | 544 |
| The same as a Protobuf message; Flink's is the library's own round trip | 129 | 239 |
| 100 records; classes; messages | 10,200; 18,300; 18,900 | 32,800; 37,800; 30,200 |
| A generic pair; two dates and a `BigInteger`; a converted `BitSet` | 56; 174; 132 | 236; 206; 301 |
| A class as JSON, beside Jackson; 100 of them | 493; 84,400 | 1,220; 108,800 |

A stand-in costs next to nothing for one object, and a copy of each list. Two things were slower than Flink, and each got a second design:

| Value | First design | Second | Flink |
|---|---|---|---|
| 1,000 doubles | 20,500, as a boxed list (6ccead78) | 2,400, with a coder for arrays (chosen) | 4,700 to 5,200 |
| 1,000 longs; 8 longs | 25,100; 205 | 10,500; 128 (chosen) | 4,500 to 4,900; 71 to 81 |
| A message out to a topic and back; 100 in one | 767; 82,400, staged as JSON (chosen) | 251 for one, staged as bytes | 280 to 360; 23,000 |

Longs are varints here and eight bytes in Flink, and each varint's place depends on the one before. Keeping the offset in a local gained little. They stay varints, so that an array and a list have the same bytes.
Protobuf staged as bytes is as fast as the library, but `find` could not search it, nor a person review an approved file. A `Format.Custom` of four lines gives that trade to anyone who wants it.

## Decisions

**No constructor runs.** `UUID id = UUID.randomUUID()` is common in POJOs. Run at each decode, it would draw from the recorded random values as often as the engine happened to
decode. Calling an all-arguments constructor has another trap: two parameters of one type in another order swap silently. The price is that initializers are not defaults.

**A class that keeps data in transient fields is refused** if it shows so with `writeObject`. Libraries' collections do that, and would come back empty.

**Mutable objects.** Reading the engine for shared objects found four ways to a wrong answer. A table's values were decoded once, so a change outlived its event
and was in no snapshot. A window skipped its write when `merge` returned its first argument. A fork gave both branches one object. And `state.get().count++` was lost, where Flink's heap
state keeps it. All four are handled only for types that can change, so records pay nothing. A `map` is given a copy only if the pipeline encodes that type somewhere, since a
type that only passes between fused steps never needed a codec, and must go on as it did.

**Jackson's names need a mark on records.** Release 0.2.0 ignored them. Obeying them now would rename a running pipeline's output when its nodes were upgraded, and break its old captures.
Plain classes were refused then, so they need none.

**Protobuf needs no library here.** Input goes to the class's own parser. Output is staged as JSON, as Avro is, and a small writer turns it to Protobuf by a table of field numbers in the plan.
A test compares its bytes with the library's. Almost any message parses as any other, so the registry is asked which message an index names.

## What was checked by hand

A jar with Kotlin 2.3 data classes (sealed, `data object`, a value class, `Pair`, `@JsonProperty` on a parameter) and Lombok's `@Value` and `@Data` ran on a node with the right output, and its audit
was identical. The tests imitate those compilers' class files instead, to keep Kotlin's compiler out of the build.
