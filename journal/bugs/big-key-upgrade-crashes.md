# An upgrade of a key that is larger than the heap never started

**Found by** the project's own documents, which admitted it.

**How it showed.** A key's list of 300 MB ran in a heap of 256 MB. An upgrade that added a field to its elements was accepted, and then failed for ever.

**Cause.** The rewrite joined each key's parts into one cell, and made a second.

**Fix.** A key's parts go straight from the snapshot into the new state, which spills as usual, and are rewritten there one at a time (`CellRewrite`, `MovingKey`). Changes of type and of lifetime both work that way. Replay uses the same code on a whole cell, so the bytes are the same.

**Test.** `SnapshotCopyTest`. With the old loop in place it failed with "a key with 0 parts was loaded whole".

**Designs set aside.** Reading parts from the snapshot as they are needed would take a ranged read for every 1.5 KB, since they lie in the order of their hashes.

**What remains.** The heap holds about 24 bytes for each part. A bundle of such a key must still fit in the heap.

**Cost.** Each part that changes is written to the state twice. Not measured.
