# Translation overflowed the stack, or took minutes

Scripts: `kernels/wide-record-overflows-translator.sh`, `kernels/shared-types-stall-translator.sh`.

**Found by** the independent check of kernels, a model that did not write them.

**How it showed.** A record with hundreds of nullable columns failed its task with `StackOverflowError` in every attempt. Ten types that each hold four
of the one before held a task still for minutes.

**Cause.** Passing over a field chains a formula onto the last, and the generator recurses along that chain. Every walk over a type visited a shared
record once for each path to it.

**Fix.** A formula may be 200 deep, and a type may have 2,000 parts, counted by path. Past either, the function runs as it is. An overflow in the
translator also only costs the kernel. `Constructors`, which runs with kernels off too, now looks at each record once.

**Test.** `KernelsTest.norDoThoseOfAwkwardCode` with `WIDE_RECORD` (before: the overflow) and `SHARED_TYPES` (before: timed out).

**What failed on the way.** Nothing.

**Cost.** Such types get no kernel. It was not measured.
