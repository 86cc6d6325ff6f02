# Reading and writing JSON Lines

## Problem

Parsing a scan and printing its estimate cost 216 ns of the 590 ns that parcel-eta takes when written
by hand (129 and 87), and that parser handled no escapes. The goal was to match it for any record
type, while reading all valid JSON and refusing all else.

Figures are from `bench/codecs/run`: JDK 25, a shared Xeon, one JVM a case, the median pass over
generated scans held in memory, in ns a scan. Repeat runs usually differed by 5%, at times by 25%.
The scan has eight known fields and one unknown.

## A library, or generated code

| | Parse | Parse, fields shuffled in each line | Print | First million lines parsed |
|---|---|---|---|---|
| Jackson databind 2.22 | 502 | 669 | 242 | 665 ms |
| fastjson2 2.0.60 | 214 | 393 | 75 | 489 ms |
| Generated (chosen) | 90 | 304 | 51 | 163 ms |

The libraries stay in the benchmark (3eef435). fastjson2 was given a record with snake_case
components; with its own name matching it took 853. dsl-json was not measured.

A generated fast path with a library behind it was considered and not built. Two parsers would have
to agree on every edge, and any producer that misses the fast path would pay for both. Instead there
is one strict cursor, and Jackson is its judge in tests: 10,000 spellings of valid lines and 60,000
mutated ones must get the same answer from both. Jackson also parses our floating-point numbers.

Three things keep it small:

- No token can hold a line feed. Once the reader knows that one lies ahead with 24 bytes after it,
  nothing else checks a limit, and everything reads eight bytes at a time. A last line without that
  is copied first.
- Only common components get generated code. The rest go from JSON to their binary form and then
  through the codec, on the path that `--key` needs anyway. Output does the reverse, which also sorts
  maps. A scan inside a list costs 321 that way. Nested records went that way at first and cost 242,
  so they now call their own generated parser: 95.
- Generated code holds no logic, only calls to static methods.

## Field names that are not in the declared order

The generated code compares the next bytes with the next name as constants. What it does when that
fails took three tries.

| | Declared order | A space after `,` and `:` | Reversed | Shuffled |
|---|---|---|---|---|
| Scan the name, look it up (b78d25d) | 101 | 223 | 203 | 365 |
| Find the colon, look up all bytes before it (824131d) | 95 | 198 | 211 | 391 |
| Expect what the last line had here (67d2404) | 86 | 149 | 116 | 391 |
| That, then a table keyed by the first word (5c367a8, chosen) | 89 | 159 | 125 | 303 |

The second did less work and gained nothing: the wrong guess was that instructions were the cost.
The likelier cost is that the next position depends on finding the end of the name, so nothing
overlaps. A guess from the last line gives the position at once and is checked on the side, and that
did help. Lines shuffled one by one still take three times as long, as each field is a branch that
can't be predicted. An unknown nested object adds 55, and three ids that are not ASCII add 60.

## Strictness

Of 35 variants of a sample as other tools might save it, 15 read the same, 19 were refused with the
cause, the empty file gave no records, and none was misread. The refused ones are not JSON Lines
(comments, one big array, bare carriage returns) or don't fit the type (numbers in quotes, enum
constants in another case, nulls). Coercing them would be a guess.
