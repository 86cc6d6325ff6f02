# Many rows under one output key took quadratic time

- **Found by** the check against public scripts, a model, with `many-rows-of-one-output-key-stall.sh`.
- **How it showed.** With 20,000 joined rows under one key of an upsert table, one change to what they were joined with had not been written after 120 s.
- **Cause.** `Changelogs.upserts` and `endingWithLiveRows` read and rewrote the key's whole list for each retraction.
- **Fix.** `LiveRows` moves a list of over 16 rows into two sorted maps, by arrival and by digest. Short lists keep their stored form, so every plan version gets the fix, and the usual key with one row computes no digest.
- **Test.** `UpsertsTest.aRetractionIsNotComparedWithEachOfItsKeysRows`, and `theNewestOfAKeysLiveRowsIsItsLast` for the results.
