# An edit of a partly read Avro block went unnoticed

It had no script.

**Found by** a fixer, a model, as a limit of [an earlier fix](rate-lets-whole-avro-blocks-through.md).

**How it showed.** Under a rate, a record that had been read was edited in place, and the pipeline went on. A change to what was read should stop it.

**Cause.** A cursor's checksums end where its block starts, and of the block it had only a count. Another file in the same place was noticed, since the bytes before a block are its file's own marker.

**Fix.** The count comes with a checksum of the records that were taken (`BlockShare`). It is compared whenever the block is cut from the file again, which is after a restart and for its last records.

**Test.** `AvroBlocksTest.anEditOfWhatWasTakenOfABlockStopsTheReading` failed with `Expecting code to raise a throwable`, with and without a restart.

**Cost.** A checksum of the records of blocks that are read in parts. It was not measured.
