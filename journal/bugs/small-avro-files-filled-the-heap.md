# Small Avro files filled the heap

**Found by** a tester of bad input, a model.

**How it showed.** A file of one record named an xz dictionary of 1.5 GiB, and stopped its input. Eight files of 200 kB, each with a block of 190 MiB, filled a heap of 1 GiB.

**Cause.** Avro's library expands a block whole, in a buffer that doubles, and gives xz whatever it asks for. All the block's lines were then written, copied and kept.

**Fix.** `AvroBlock` expands a block as its records are taken, and allows xz the dictionary of its highest level. A block with over 4 MiB of lines is checked to its end, and is then given 512 KiB at a time, with the cursor that a rate already used. So 0.7.0 can go on from it.

**What was not chosen.** A lower limit on blocks, which would have set aside sound records that 0.7.0 read.

**Test.** `AvroBlocksTest.aLargeBlockIsGivenInParts`, for each codec, and `anXzDictionaryBeyondTheHighestLevelMakesABadRecord`.

**Cost.** A large block is expanded four times: it is checked and given, and its last record takes both again. A task keeps 32 MB of open blocks, and expands one that it had to drop from its start. Snappy can't be expanded in parts, so one such block is held whole. None of this was timed.
