# A crash of 0.2.0 at a bad line replayed as another exception

- **Found by** the independent check of releases, a model, with `old-bad-line-crash-diverges.sh`.
- **How it showed.** The replay said "the exception differs", with the same message on both sides.
- **Cause.** `BadLine` and `Malformed` moved to another package in 0.3.0, and exceptions are compared by their class's name.
- **Fix.** The engine's own exceptions match under their old packages.
- **Test.** `CrashCheckTest.aBadLineIsTheSameCrashUnderTheNameThatAnOldReleaseGaveIt`.
- **Cost.** None.
