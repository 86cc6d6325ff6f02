# A snapshot skipped rows or filled the heap, and a silent stream was never replaced

Covers `cdc-resumed-snapshot-skips-citext-keys.sh`, `cdc-snapshot-of-large-rows-fills-the-heap.sh`, `cdc-waits-for-ever-on-a-silent-stream.sh`.

**Found by** the independent check of PostgreSQL in 0.5.0, a model.

**How it showed.** A resumed snapshot lost keys that began with a capital. Rows of 700 KB filled 512 MB. A stream that the network lost was waited for without end.

**Cause.** The snapshot sorted by the key's type but compared by whichever operator was on the search path. It fetched 1,000 rows at once. The stream relied on the server's `wal_sender_timeout`.

**Fix.** `PrimaryKey` names the operators of the key's index with their schema. The snapshot is a `COPY`, which gives a row at a time. `SlotStream` sets its own session's timeout, and also gives up if the server waits after sending what has not arrived. The snapshot's longer timeout for sorting, which the usual one overruled, now applies. A reader whose queue is full also checks its other session, so as not to hold up a server's shutdown. Those two have no test.

**Test.** The cases of `ChangeSourceTest` from `aResumedSnapshotGoesByTheOrderOfTheKeysOwnType` on. They were written with the fix, and fail on the code before it.

**What failed on the way.** Reconnecting after any 30 s of silence fell on paper: a server that decodes a huge transaction is silent too, and would begin it again for ever.

**Cost.** None was measured.
