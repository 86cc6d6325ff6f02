# A record's changes of form

## The problem

On four ordinary pipelines from Kafka to Kafka, Reprise did 0.5 to 1.9 times Flink's events for each CPU-second. Earlier profiles blamed the many forms that a record takes: message, line,
stand-in, object, stand-in, row and column. The plan was to generate direct codecs, stage typed rows, forward unchanged rows and drop unread fields, and so reach 3 times.

## Method

Each run had the input of `bench/suite` at 6M events, one node on two cores, two tasks an operator, and every operator recorded. Figures are ns an event from async-profiler's CPU samples.
"Warm" is the tasks, the publisher, checkpoints, uploads and GC. It leaves out start-up and the compilers, which took 23 to 34% of these short runs, but it has code that was not yet compiled.

**The machine was heavily loaded, and its speed varied by a factor of two.** So a gain is also given against a yardstick that did not change: the same run's samples in opening, fetching and committing state.

| Pipeline | Warm, before | Warm, after | Gain | Gain by the yardstick |
|---|---|---|---|---|
| visits | 5,930; 4,290 | 5,160; 3,530 | 1.15; 1.22 | 1.13; 1.08 |
| enrich | 3,830; 4,490 | 3,480; 3,400 | 1.10; 1.32 | 1.18; 1.26 |
| join | 5,270; 4,630 | 3,570; 3,060 | 1.48; 1.52 | 1.44; 1.31 |

A third pair of enrich ran half an hour apart, the second on a far quieter machine. It gave 2.27, and 0.96 by the yardstick, which shows how little either measure can bear.
The one pair of topn was like that too, with 1.60 and 0.90. By its stages it gains about 500 ns of 7,500.

## What each change gains by itself

Each row is the time in the frames that the change touches, before and after.

| Change | visits | enrich | join | topn |
|---|---|---|---|---|
| Messages are frames of bytes, and not lines with Base64 | 196 to 122 | 213 to 143 | 440 to 98 | 416 to 116 |
| Fetches of 1 MiB in place of 256 KiB, where a task has few partitions | 268 to 165 | 240 to 154 | 188 to 100 | 285 to 112 |
| Avro is read where it lies, if the plan for its schema would change no byte | | | 501 to 170 | |
| Avro output has no trial and no rewriting in that case, and JSON's strings become Avro with no `String` | | | 329 to 186 | |
| A string that may be null has a flag and an ordinary column | 181 to 104, writing | 306 to 220 | | |
| That, and a session with a fixed gap decodes once | 422 to 227, reading | | | |
| A flat class is witnessed by a generated copy of its fields | 116 to 43 | 155 to 51 | | |
| A lane's first large transaction ends early, so its batches grow from 16 KiB | 49 to 24 | 480 to 197 | 118 to 62 | |
| Protobuf's screen finds fields in an array | | | | 202 to 152 |

The flag also shrank the logs of visits from 1.6 GiB to 1.4, because a key was sent twice on each edge. The early transaction gains once for each start, so it matters less in a long run.
Two changes were not timed, as no benchmark has them: CSV reads cells that may be null in place, and Protobuf's screen is skipped where it could refuse nothing.

**A frame is never stored.** The log already held a message's numbers and bytes, so it is now packed straight from the frame, and a reader still gets lines. No format or tool changed.
The price is that a replay still pays for Base64, and that each value is scanned once to learn whether it is text.

## Distance from the roofline

The roofline is a copy at 0.05 ns a byte and a CRC32C at 0.022, on the bytes that the stage must move. The times are from the quietest run, of enrich, which took 2,340 ns in all.

| Stage | Bytes | Roofline | ns | Times the roofline |
|---|---|---|---|---|
| Fetching, and Kafka's records | 189, with two copies and a checksum | 23 | 154 | 7 |
| Frames, and their log | 189, copied | 9 | 126 | 13 |
| Parsing and packing JSON | 189, copied | 9 | 217 | 23 |
| Writing and reading rows | About 125, copied twice | 13 | 141 | 11 |
| Packing and unpacking them | The same | 13 | 202 | 16 |
| Printing and staging | About 200, copied twice | 20 | 188 | 9 |
| Publishing | About 240, with two copies and a checksum | 29 | 355 | 12 |

## Wrong guesses

- **That stand-ins were the cost.** Each conversion of a plain or an Avro class is 0.3 to 0.5% of all samples, and that includes making the user's object. Only Protobuf's builders show, at 1.9%. So the five generators still see only records.
- **That a few changes of form held most of the time.** They held a sixth to a third. What is left is flat: no frame of these stages has much over 3% of the samples, in order-ledger either. This work alone can't give 3 times Flink.
- **That reading Kafka costs by the byte.** Of 3.9% in fetching, the kernel's copy was 0.6. Most was the client's code for each request, which runs too seldom to be compiled early.

## Not built

| Design | Most that it could gain | How |
|---|---|---|
| Staging Avro and Protobuf as bytes | 6% of join's warm time, and more where each input has an output | Stage canonical bytes with lengths. Marks count staged bytes and filters hash staged lines, so `find` must encode the line that it is given, and every reader of parts must print. |
| Passing staged values to Kafka's batch with no `Message` or id string, in a direct buffer | About 4% of enrich | Give `Sink.Receiver` a method that takes buffers, as `Source.Receiver` now has. |
| Forwarding an unchanged row | 3% of visits | A flat witness already proves the record unchanged, so the edge could copy the row's words. |
| A reader of Kafka's batches of our own | 1.5% | It would serve only uncompressed batches. |
| Protobuf's own bytes in rows | About 5% of topn | They are not canonical, and don't pack by column. |
| Dropping fields that nothing reads | 25 to 35 bytes on an edge | Rejected. A fix may read such a field, and an operator's capture must replay without those before it. |
