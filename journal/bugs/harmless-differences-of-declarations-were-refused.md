# Harmless differences between declarations were refused

**Found by** an independent tester, a model, in the fix for [a filter in doubt](filter-in-doubt-guessed.md). It was never released.

**How it showed.** Two INSERTs divided a change stream into one table, and were refused because only one declaration had `sink.buffer-flush.max-rows`.

**Cause.** `WrittenTables` compared all options.

**Fix.** It leaves out the tuning options, and `sink.shared`, which several INSERTs don't heed. Declarations with other columns are still refused, since one filter's deletion would race with the other's row. The changelog now says so.

**Test.** `EarlierRowsTest.declarationsOfADividedTableMayDifferInOptionsThatChangeNoRow`.

**Cost.** None.
