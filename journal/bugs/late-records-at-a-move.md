# Records that a move made late

**Symptom.** Records of an idle partition or of a new file missed their windows, though they would not have without a move. No release had this.

**Cause.** Two ways for a task to say that it had woken were cut. A producer that woke just after its barrier told only the consumer's new node, while the old one was still aligning. And a source task with no partition stayed idle while it was away, though a file could come to it.

**Fix.** The old node hears of the waking too. A source task that is away holds event time, unless its input has only one partition.

**Test.** `MovingShuffleTest.aProducerThatWakesBehindItsBarrierHoldsTheWatermarkOfAConsumerThatIsLeaving` found a watermark of 100 in place of 5, and `MovesTest.norIsOneInAFileThatComesToATaskWhichHadNone` a late record.
