# A repair wrote a tombstone over another producer's message

**Found by** the model that fixed [the same in tables](repair-deletes-a-later-writers-row.md), by reading.

**How it showed.** Another producer wrote a key after the bug had. `repair --apply` deleted that key, and exited with 0.

**Cause.** Kafka's sink did not answer `Sink.hasOtherWriters`.

**Fix.** It reads the topic. A message with a key and no `reprise-id` is somebody else's. So is a batch of a producer that another pipeline's lane names in its group.

**Test.** `RepairsIT.anotherWritersMessageGetsNoTombstone`. Its producer and its pipeline failed without the fix. Its third case shows that expired messages don't count.

**What failed on the way.** Nothing. It can't see a message that compaction has removed, one with a copied `reprise-id`, or one of a pipeline that writes at least once or whose groups have expired.

**Cost.** A repair that has a tombstone to write reads the whole topic while the pipeline is stopped, which was not measured. As in a table, any other writer leaves all such tombstones to the user.
