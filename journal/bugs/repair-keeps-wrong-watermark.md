# A repair of wrong event times kept production's watermark

- **Found by** the tester of the operator's tools in landing 5, a model, with `repair-keeps-wrong-watermark.sh`.
- **How it showed.** The bug put times an hour ahead, a followed file was deleted, and the pipeline was restarted. The repaired window was still an hour ahead, and dropped new records as late.
- **Cause.** An idle source task tells the watermark of deleted files, which its own log lacks. `SourceRun` guessed production's word from the two lags. With equal lags the consumer saw no difference, and took the word from its log.
- **Fix.** `SourceRun` compares the highest watermark that its input has had with that in production's snapshots. Once they have differed, its consumers go by its own word alone. The guess now only says where that word comes among the batches.
- **Test.** `OtherInputTest.aDeletedFileDoesNotBringBackProductionsWrongTime`. Its first two versions failed in their set-up.
- **Cost.** None known.
- **A regression.** A tester, a model, found that this fix stalled the watermark within batches after one mended dead letter. A consumer now goes by the word of such a source alone only between its batches.
- **Its test** is `RecordedMergeTest.aRetimedSourceDoesNotStallTheWatermarkAmongItsRecords`, which another model wrote, and saw fail without the cure.
