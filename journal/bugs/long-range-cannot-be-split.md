# A long range could not be split

**Found by** a tester of [an earlier fix](threads-outlive-pipeline.md), a model. That fix caused it.

**How it showed.** `IntStream.range(0, 200_000).spliterator().trySplit()` was null. The same went for generated and random streams.

**Cause.** The poll was a `peek`, and a sequential stream with a stage does not split.

**Fix.** The poll is in a spliterator around the JDK's own, with the same size, characteristics and halves.

**Test.** `RedirectsTest.callsThatGetPollsReturnAndThrowWhatTheJdksDo` now halves four kinds of stream. It failed first, as the lists of results differed.

**What failed on the way.** The test also had the sum of a seeded, parallel `SplittableRandom.doubles`, which had once been seen to differ from 0.3.0. It still differed after the fix. It also differs
between four runs in a plain JVM, so that lead is the JDK's own race, and the case was taken out.

**Cost.** Such streams are now walked one value at a time. Not measured.
