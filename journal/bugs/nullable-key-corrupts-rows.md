# A kernel took a nullable component for the key

Script: `kernels/nullable-key-corrupts-rows.sh`.

**Found by** the independent check of kernels, a model that did not write them.

**How it showed.** A record with a `@Nullable UUID` was keyed by that component. Once there was a kernel, the next operator read `null` there.

**Cause.** A row leaves out a component that equals its key. `EventModel` asked only whether their Java types were equal, so the key's bytes took the
place of a value that starts with the branch of a union.

**Fix.** It asks `EncodedType.isLike`, which compares the shapes too. Kernels are also [off by default](new-key-corrupts-batch.md).

**Test.** `KernelsTest.norDoThoseOfAwkwardCode` with `NULLABLE_KEY`, whose batches differed before.

**What failed on the way.** Nothing.

**Cost.** None that is known. It was not measured.
