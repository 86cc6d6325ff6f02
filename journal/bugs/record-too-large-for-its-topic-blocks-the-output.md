# A record that was too large for its topic blocked the output

**Found by** the independent check in `admitted/`, a model.

**How it showed.** The record committed, and nothing behind it was published.

**Cause.** A sink could give limits only for columns.

**Fix.** Kafka's sink gives a limit for the whole message. A task measures a line as it will be published, in Avro or Protobuf too, if the staged line is over a sixteenth of that limit. The node, and no longer the client, leaves out limits that the cluster's level lacks, so that a client of 0.5.0 can't store one.

**Test.** `OneTopicIT.aMessageThatIsTooLargeFailsBeforeItsEpochCommits` and `LimitCheckTest.aMessageIsMeasuredAsItIsPublished`. They were written with the fix, and the script is what failed without it.

**What failed on the way.** Outputs with `compression.type` are still open, and the case now shows that. The broker measures the compressed batch, so a limit on plain bytes would refuse records that fit. Compressing in the task was not tried, since tasks and replays lack Kafka's codecs.

**Cost.** Such a record now stops the pipeline, and not only its output. Raising the topic's limit takes an `upgrade` too. A record within about 150 bytes of the limit fails though it would have fitted.
