# A commit after a hole in the log was believed

**Found by** the model that wrote [the fix of late markers](late-commit-marker.md).

**How it showed.** It was found by reading. It takes a stray abort, and a pause between the commit and its read-back in which compaction removes the records and that marker.

**Cause.** The lane that had just committed took the first marker that was left for the first that was written.

**Fix.** After a hole, the commit counts only if the transaction's last record is still there and is not aborted, since Kafka removes an abort only after its records. Otherwise the lane fails, and its successor asks.

**Test.** A new assertion in `ProducerTrailTest.whateverIsDeletedFromALogTheVerdictIsRightOrUnsure`, which fails without the fix. No test stages the compaction on a broker. `TornIT.norDoesItToTheSinkThatAskedForIt` does so for retention, and passed before too, since the read-back is then out of range.

**Cost.** One more fetch after a hole. A node that is paused just there, while compaction removes even its last record, now asks.
