# Kept classes kept what an old file had said

**Found by** the independent check of the core under stress (`heirs/`), a model.

**How it showed.** After a file had changed, an upgrade with the same jar still published its old values.

**Cause.** `Confined.allows` knew a file only as a `File`, and `ReuseCheck` trusted it.

**Fix.** Any call that takes a `Path`, and opening a zip, now reach out. That also keeps samples from reading files so. No initializer that uses XML is kept, since a document can name another. `submit` warns of these calls.

**Test.** Three cases of `KeptCodeTest`, which failed before the fix.

**What failed on the way.** Nothing.

**Cost.** Code whose initializers parse XML is loaded anew for each attempt.
