# An emptied node folder made a jar's resources vanish

**Found by** the independent check of the core under stress (`heirs/`), a model.

**How it showed.** `getResourceAsStream` gave null for a file of the jar, and code with a default published wrong lines.

**Cause.** Each read opened the jar by its path, and an `IOException` became null.

**Fix.** `OpenJars` holds each jar open, and the loader's URLs read that copy, for classes too. An entry that can't be read now fails the task.

**Test.** `RedirectingLoaderTest`, which failed before the fix.

**What failed on the way.** Mending `getResourceAsStream` alone would have left `getResource(...).openStream()`, whose failure libraries swallow. The first fix gave code such URLs always, and a new tester found that they had no content type and could not resolve `/x`. Now they are given only once the file has gone.

**Cost.** One more open file for each loaded jar.
