# A replay took a lone title or header for a row

- **Found by** the check of SQL's values, a model.
- **How it showed.** For the bundle of a title that had become a row, `replay --code` said that plan version 2 changes nothing. For the crash at a misplaced header beneath a title, it said that the right fix throws.
- **Cause.** Whether a line is a title or a header depends on its neighbours, and such a bundle has only the one line.
- **Fix.** If the code cuts files in another way than production did, and a bundle begins with lines that may be a title or a header, the replay cannot verify. `try` has the other lines.
- **What it does not do.** A whole task's bundle gets its verdict, but `--diff` and `keep` run each line alone, so they refuse at a title too.
- **Test.** `SqlIT.aTitleThatWasARowIsJudgedWithItsHeaderAndShortRowsOutliveARepair`. It also shows that a repair keeps the count of short rows, which it used to reset.
