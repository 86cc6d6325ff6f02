# Formats and dead letters

**Problem.** Logs, slices, `find` and approved files all work on lines of JSON. CSV rows span lines and need a header, and Avro needs
a schema that may live in a registry which a laptop can't reach.

## Choices

**The format is in the code, not the URL.** A kept test runs the project's code on raw input, so the code must say how to decode it.

**Readers cut, tasks decode.** A reader makes each record one line and attaches the header or schemas as the entry's context. Decoding
in the reader would have been simpler, but a decoding bug would then be outside the capture, and so would a bad record. Input that can't
even be cut (a line past the limit, a damaged block) becomes a line that fails in the task, so it too has a crash bundle and can be set aside.

**Avro is staged as JSON.** Staged as bytes, it could not be searched or reviewed, and a task would need its schema's id from the
registry. The price is 233 ns a record at the leader, against about 50 for formats that are only unwrapped. CSV is staged as CSV,
because people search for the row that they see.

**Setting one record aside is a parameter.** A manifest entry of its own would have needed a way into logs, bundles and kept tests.
Parameters are in all three already, so the command is an upgrade with the same jar.

**A kept test overlooks fields that were not approved.** Otherwise one new field fails every kept test, and people approve without
reading. Ignoring any new JSON key would hide a map that gained one, so an object must have exactly the fields of one of the code's records.

**A registry's "no such schema" is not believed.** It was, and one wrong answer from a lagging replica sent good records to the dead letters. Asking
again for some seconds would only move the line, and a URL that names the wrong registry answers so for ever. So the record fails as it would with no
dead-letter output, and each restart asks afresh. The cost is that garbage which happens to start with a zero now stops the pipeline, until
someone sets it aside or names its id in a parameter.

**Items that take no bytes are counted for the whole record.** A block's count was checked against the bytes left, but each of many blocks can claim
them all: 290 KB of `array<null>` stood for five billion items, and ran the heap out in 4 s.

## What the libraries would have hidden

- Avro's reader takes a truncated block, and a block with a count of 0, for the end of the file. Flipping bits in a test file showed our
  first version silently dropping a block whose count had become 0.
- FastCSV accepts a quote that is never closed, and ends a row at a lone CR. It also formats a message each time a parser is made, so
  one parser is fed row by row.

Of 78 ordinary re-savings of a CSV file, three read differently with no warning. With CR alone as the line end, the whole file was taken
for a header and gave no rows; the header is now checked as a record. A space after each separator became part of each text; that is now
refused. The third, `""` for an absent string, is kept: it is the only way to tell empty from null. Of 55 for JSON Lines, none did.
Both refused a space in place of a time's `T`, which is now read.

## Speed

ns for a scan, from `bench/formats` on a busy machine:

| CSV | Reading | Writing |
|---|---|---|
| FastCSV for everything | 336 | 285 |
| Line ends found eight bytes at a time (eac1836) | 329 to 356 | 237 to 245 |
| Rows without quotes read in place; rows written straight to bytes (e2d89e5) | 200 to 218 | 151 to 176 |

The guess that scanning was the cost was wrong for CSV, though it took Avro from 272 to about 220 and writing text from 201 to 53. The
cost was making strings. Any row that the short path doubts goes to the library, so errors are worded in one place.
