# A large record on a slow link made a sound node seem silent

**Found by** the independent check of restores (`restores/`), a model.

**How it showed.** On a network of 2 MB a second, a record of 15 MB rolled its attempt back with "has gone silent".

**Cause.** A batch was written to the socket whole, and heartbeats waited behind it.

**Fix.** A batch of over 512 KiB goes in pieces of 256 KiB, which messages pass. Counting any bytes as a sign of life would not have done, since a node reports its progress only in answer to a message.

**Test.** `TransportTest.aMessagePassesALargeBatchThatIsUnderWay` first failed with "expected: alive but was: Delivered".

**What failed on the way.** We took the end of a `Bytes` for its length, which lost the batch. `framesOfAnySizeArriveWholeAndInOrderBothWays` caught it.

**Cost.** The receiver copies such a batch once more. Not measured.
