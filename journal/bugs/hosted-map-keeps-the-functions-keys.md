# A hosted map state gained, missed and revived entries

- **Found by** the independent check `hosted` of release 0.7.0, a model.
- **How it showed.** A `get` with a reused tuple wrote its value under another key, so a sum was 210 and not 110. An entry with a `byte[]` key came back after `remove`. A key that caches its hash was never found.
- **Cause.** The values that a call may change in place were held in a `LinkedHashMap` under the function's own key objects, while the stored map goes by bytes.
- **Fix.** `MapKey` is a private copy of the key, compared by its data. No key's `equals` or `hashCode` is called, and an iterator gives copies of its keys.
- **Test.** `SameAsFlinkTest.eachRandomProgramGivesWhatItDoesOnRocksDb`, of whose 42 programs 40 failed. Nine still did after this fix, for the next bug.
- **Cost.** A key that is not a constant or a text is copied once for each value that a call holds.
