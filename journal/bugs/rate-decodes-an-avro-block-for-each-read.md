# Under a rate, an Avro block was fetched and decoded for each read

**Found by** a tester of the clients, a model. [An earlier fix](rate-lets-whole-avro-blocks-through.md) caused it.

**How it showed.** With `rate=500`, a file of 120 KB on S3 cost 1,823 requests, 58 MB and 20 s of CPU.

**Cause.** A cursor stays at its block's start, and each read of a few records began there.

**Fix.** The rest of a decoded block is kept for the next reads (`BlockShare`), in 32 MB for each task. Cursors are as they were, so nothing waits for a block's end. The read that ends a block fetches it once more, which moves the cursor on by the usual way.

**Test.** `AvroBlocksTest.aBlockIsNotFetchedAgainForEachRead` first failed with 184 and 95 reads of the folder for 90 records.

**Cost.** Up to 32 MB of heap for each task that reads Avro under a rate. A task whose files' open blocks need more decodes them again, as before. Not measured.
