# A kernel read above its guards

Scripts: `kernels/new-key-corrupts-batch.sh`, `kernels/new-key-crashes-node.sh`, `kernels/kernel-skips-a-guard.sh`.

**Found by** the independent check of kernels, a model that did not write them.

**How it showed.** With more than eight ways through a function, one of them not translated, a new key overwrote the last byte of other records in
its batch, or killed the JVM. A `setScale` that the function guards was made before the guard, and held the task for minutes.

**Cause.** `Generator` hoisted what all translated ways need above every branch, and trusted a read that came too early to throw. `OpenValue` compared
offsets unsigned with a length of -1, so for a key with no value every offset passed.

**Fix.** Hoisting is deleted, and `OpenValue` refuses every offset when there is no value. Kernels are also off unless `-Dreprise.kernels=on`: two
faults in them altered records in silence, and two more had been caught by reading in the round before.

**Test.** `KernelsTest.norDoThoseOfAwkwardCode` with `NEW_KEY` (before: "a string is not UTF-8") and `GUARDED_CALL` (before: timed out), and
`thereAreNoneUnlessTheyAreAskedFor`. One random pipeline in four now has an untranslated way for a new key.

**What failed on the way.** Nothing. The random pipelines still have only flat types, so the default was not restored.

**Cost.** Kernels had made parcel-eta 1.16 times as fast (0.98 to 1.18; [figures](../figures-of-kernels.md)). What deleting the hoisting costs with
kernels on was not measured.
