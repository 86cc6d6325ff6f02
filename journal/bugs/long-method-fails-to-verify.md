# A long method failed to verify once it was rewritten

**Found by** the independent check in `everyday/`, a model.

**How it showed.** A generated method of nearly 32 KiB called `toUpperCase()` in each case. `submit` failed with a `VerifyError`.

**Cause.** Redirects made the method longer, so the class file library widened its jumps. Their new targets had no frames in the compiler's stack maps, which we kept.

**Fix.** In a long method, a redirected call becomes a call of a bridge, which is no longer. Constructors can't be bridged, and confinement adds code too, so the maps of any method that ends up over 32 KiB are computed afresh.

**Test.** `LongMethodTest`, which failed with `Verify Expecting a stackmap frame at branch target 17`.

**What failed on the way.** The test's first method of 64 KiB was too large for `javac` itself.

**What remains.** A method that redirected constructors push past 64 KiB can't be loaded, and the error says so.

**Cost.** Not measured.
