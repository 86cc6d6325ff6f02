# Showing a damaged bundle threw

- **Found by** the independent check of releases, a model, with the long run of `FuzzTest`.
- **How it showed.** `show` threw `ArrayIndexOutOfBoundsException` on a bundle whose set of timers had an empty key.
- **Cause.** `TreeJson` read the key's first byte without looking at its length.
- **Fix.** It reports the bundle as malformed.
- **Test.** Seed 52 of `FuzzTest.bundlesOfEachKindOfOperatorAndInput`.
- **Cost.** None.
