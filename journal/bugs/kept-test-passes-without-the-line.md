# A kept test passed on code that never writes the line

- **Found by** the independent check of kept tests, a model, with `kept-test-passes-without-the-line.sh`. The project's documents admitted `known/kept-test-misses-moved-timer.sh`, which has the same cause.
- **How it showed.** The fix removed one wrong alarm, or moved a timer later. The test then passed on code that never raised an alarm, or whose timer emitted nothing.
- **Cause.** Any line of the last operator counted as proof that the code was not silent, even if a recorded input gave it, or another route, or a record in place of a timer.
- **Fix.** `Witnesses` makes a demand for each kind of record that the fix changes or removes, in the last operator and on the way to it. A kind is a route, a case of a sealed type, and whether a timer sends it.
  The test must have the fix send one of that kind, or else one on that route, or else something new in its place. Otherwise `keep` refuses. If the bundle ends before the fix's timer, the test lets time run on to it.
- **Tests.** Three in `SoundnessTest`. That of the timer first failed on the fix, because empty partitions in its own recording held the watermark back.
- **Cost.** `keep` refuses some bundles for which it used to write a weak test, and says what to fetch instead.
