# A quiet Kafka input lost its group

**Found by** the independent check of `topics/`, by a model.

**How it showed.** After two quiet minutes, an ordinary consumer joined the input's group and moved its offsets.

**Cause.** Commits were the member's only heartbeats. Its session lasts 45 s, and a quiet epoch up to ten minutes. Offsets that failed to arrive also waited for the next commit.

**Fix.** `GroupWriter` sends its last offsets again every 10 to 20 s, and joins again if it must, with the usual check of leadership. A leader offers cursors that failed again after 30 s.

**Test.** `KafkaIT.aQuietInputKeepsItsGroup` and `LastCursorsTest.anInputThatMissedACommitIsToldAgainThoughNoOtherComes`. Neither was run without the fix.

**What failed on the way.** Nothing.

**Cost.** A quiet input makes a few requests to Kafka every 10 s.
