# The background audit wrote files

**Found by** the independent check in `stress/`, a model.

**How it showed.** Code that used `new PrintWriter(path.toFile())` wrote its ticket again in a sample.

**Cause.** Confinement refused the writers' constructors that take a name, and those of `File`, but `Path.toFile` makes a `File` too.

**Fix.** Confined code may make no call into the JDK that takes a `File`. Confinement now also judges calls before they are redirected, so no redirect can hide one from it.

**Test.** `CompartmentTest.confinedCodeComputesButReachesNothing`, which failed with `filePrinter ==> expected: not <null>`.

**What failed on the way.** Nothing.

**Cost.** Code that reads a `ZipFile` or a `Scanner` through a `File` is no longer sampled.
