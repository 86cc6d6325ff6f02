# An archived object stopped a followed input

**Found by** the independent check of `public/`, by a model.

**How it showed.** A lifecycle rule archived objects that had been read. Every attempt then failed with "access denied".

**Cause.** Each attempt fetched every object's end, and the patrol fetched all of it.

**Fix.** An object whose ETag, length and time are those in its cursor is not fetched. Trusting the cursor as it was would have hidden a change: it took a longer version's ETag after a look at 256 bytes, and left the rest to the patrol. So a new version is now compared in full first.

**Test.** `BucketInputTest.anObjectThatWasReadIsNotFetchedAgain` and `aLongerVersionIsComparedWithAllThatWasReadBeforeItIsTrusted`.
