# A row's spellings from several tasks lost their order

**Found by** the independent check of Kafka, PostgreSQL and the lake (`outside`), by a model.

**How it showed.** Deleting `ann`, writing `Ann`, writing `ann` and deleting `Ann` lost 77 of 200 rows with four tasks.

**Cause.** Only the last value and the deletions after it were put in order. Whether a deletion takes effect depends on the lines before them too.

**Fix.** `EpochOrder` gives all of a row's lines that have positions in the order of reading, in as many rounds as that takes. A part has positions for each key's last eight values and last eight deletions, where it had one of each.

Positions for every line would be exact, but a busy key would then cost the leader work for each of its lines, and a round each time its tasks took turns. So if one spelling has more in a part, its earliest come first, and a later deletion may still be judged otherwise than with one task.

**Test.** `SharedKeysModelTest.aRowsSpellingsComeInTheOrderInWhichTheyWereRead`.

**Cost.** A key that is written many times in a part stages up to eight times as many positions, of about 12 bytes each. That was not timed.

## Busy spellings

The bound of eight was a bug of its own, which a tester, a model, showed: with 20 writes of one spelling, a deletion removed rows that one task keeps. Any line may decide whether a later deletion takes effect, so no bound is right.

**Fix.** For an output that is neither a topic nor a folder, a part has a position for every line. The lines of rows with several spellings then reach the sink as one extra part, by rank, in rounds of 32 MiB. So tasks that take turns cost no round. A topic goes back to the last value and deletion of each key.

**Test.** The same test, with that history for each row.

**Cost.** About 12 bytes are staged for each line of such a table, if several tasks may write one key, and the leader goes through them. It holds about 50 bytes for each line of a row with several spellings.
