# A row's spellings from several tasks lost their order

**Found by** the independent check of Kafka, PostgreSQL and the lake (`outside`), by a model.

**How it showed.** Deleting `ann`, writing `Ann`, writing `ann` and deleting `Ann` lost 77 of 200 rows with four tasks.

**Cause.** Only the last value and the deletions after it were put in order. Whether a deletion takes effect depends on the lines before them too.

**Fix.** `EpochOrder` gives all of a row's lines that have positions in the order of reading, in as many rounds as that takes. A part has positions for each key's last eight values and last eight deletions, where it had one of each.

Positions for every line would be exact, but a busy key would then cost the leader work for each of its lines, and a round each time its tasks took turns. So if one spelling has more in a part, its earliest come first, and a later deletion may still be judged otherwise than with one task.

**Test.** `SharedKeysModelTest.aRowsSpellingsComeInTheOrderInWhichTheyWereRead`.

**Cost.** A key that is written many times in a part stages up to eight times as many positions, of about 12 bytes each. That was not timed.
