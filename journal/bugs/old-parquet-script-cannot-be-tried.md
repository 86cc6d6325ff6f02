# A script that read Parquet on 0.5.0 can't be tried

**Open,** with [a case](../../faults/known/tables/old-parquet-script-cannot-be-tried.sh). A tester of the last fixes, a model, found it.

**How it shows.** `try --code` says that it can't verify epochs of 0.5.0 if the script reads a `STRING` column from Parquet. The `--in` that it advises gives the same answer.

**Cause.** A fix of this round has the compiler name those columns in the URL, as `text=`. `GraphChanges` sees another URL, and `TableShapes` adds the option to a command's URL too.

**Why it is open.** No fix was tried. Passing over the option would have a trial run on Base64 where the file does not mark its text, and the log does not say which files did. We kept the fix that caused it, since the old bug was a silent wrong answer.
