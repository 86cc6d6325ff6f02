# A record that was too large for its topic blocked the output

**Found by** the independent check in `admitted/`, a model.

**How it showed.** The record committed, and nothing behind it was published until the limit was raised or the output was redirected. No change of code could help.

**Cause.** A sink could give limits only for columns.

**Fix.** Kafka's sink gives a limit for the whole message, which tasks apply before the commit, from level 8 on. The record fails as a crash does, so new code can mend it. A message that is too large as it stands is compressed as its output would, and measured again. At-least-once outputs get no limit, since the broker refuses their records before the commit.

**What failed on the way.** Commit ac26bf2f did this without compression, and was undone for the costs below. This round's plan accepts them.

**Test.** `OneTopicIT.aMessageThatIsTooLargeFailsBeforeItsEpochCommits`, and the two of `LimitCheckTest` that begin with `aMessageIsMeasured`.

**Cost.** The limit is in the plan, so that replays agree, and a raised one needs an `upgrade`. The failure stops every output of its pipeline. A record within 256 bytes of the limit fails though it might fit. A line over a 16th of the limit is encoded twice.

**What no check can do.** The limit can be lowered after the commit, and the output then waits as before.

**A fault of the fix,** which a tester, a model, found before its release. Snappy stood in for LZ4, and we wrote that only a record near the limit could be misjudged. That was wrong. Snappy's blocks are half as long, so it measured 1,118,440 bytes for a record that LZ4 makes 558 kB, and the pipeline crashed. The check now uses LZ4 itself, from the library that Kafka's client brings (`LimitCheckTest.lz4FindsRepeatsThatAreTooFarApartForSnappy`).
