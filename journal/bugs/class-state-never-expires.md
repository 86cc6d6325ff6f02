# Reading a plain object in state prolonged its life

Scripts: `kernels/class-state-never-expires.sh`, `operators/reading-prolongs-plain-state.sh`.

**Found by** the independent checks of kernels and of operators, models that did not write the code.

**How it showed.** "At most one alert a minute" gave nine alerts with a record for state, and one with a class.

**Cause.** A plain object may be changed where it lies, so it was set again after every function. Expiry took that for a write.

**Fix.** Under `Rule.STATE_RENEWAL`, an operator with a lifetime sets the value again only if its bytes have changed. The wrapper moved from `define` to
`GuardedLogic`, which knows the task's rules.

**Test.** `SharedObjectsTest.readingAPlainObjectDoesNotProlongItsLife`, and `changingOneWhereItLiesDoes` for the other side.

**What failed on the way.** The test first expected the wrong times: a record of one ordered input already sees its own watermark.

**Cost.** Such an operator encodes its value twice more for each event. It was not measured.
