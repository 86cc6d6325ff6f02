# `rate` let whole Avro blocks through

Script: `formats/rate-lets-whole-avro-blocks-through.sh`. The independent check of the formats' fixes, a model, found it.

**How it showed.** With `rate=100`, 5,431 records were read in one second.

**Cause.** A cursor could only be between blocks, so a read gave a whole one.

**Fix.** A cursor also counts the records that were taken of its next block (`BlockShare`). Holding the rest back in memory was set aside, since a barrier would have had to wait for the block's end.

**Test.** `AvroBlocksTest`. Before the fix a read with a limit of 7 gave 30.

**Cost.** Under a rate, a block was then read and decompressed again for each read that took from it, which [a later fix](rate-decodes-an-avro-block-for-each-read.md) ends.
