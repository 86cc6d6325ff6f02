# A repair repeated an event that Java code had given a key

- **Found by** the model that fixed the same bug for scripts, by reading.
- **How it showed.** A topic had 2 3 3 after `repair --apply`, where the fix gives 1 2 3.
- **Cause.** `Format.envelope` can't say what its key means, and every key was taken for one that replaces.
- **Fix.** A compacted topic says that keys replace, through `Sink.keysReplace`. Elsewhere only the user knows, and says so with `--keys`. With no answer, `CorrectionSorter` writes only last values that production never published, skips those that are already last, and refuses if a key needs an earlier message or a tombstone.
- **Test.** `RepairsIT.aMessageOfJavaIsRepeatedOnlyIfItsKeyIsKnownToReplace`. Three of its four cases failed before the fix.
- **On the way.** Asking in every case was simpler, but would have refused the usual repair of wrong values in a topic that is not compacted.
- **Cost.** Some repairs that 0.5.0 applied now need `--keys OUTPUT=replace`, and learn that only after their run.
