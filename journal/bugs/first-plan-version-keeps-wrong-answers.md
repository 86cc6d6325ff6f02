# Scripts at plan version 1 kept their wrong answers

**Found by** the independent checks of the known issues and of the manual's caveats, by models.

**How it showed.** After every routine step of an upgrade, sums still wrapped, `part-9` still overrode `part-10`, and a header was still a row. `status` listed the missing fixes, but nothing said when one had struck.

**Cause.** These fixes were tied to plan version 2, though they need nothing that version 1 has not stored.

**Fix.** Once it is compiled again, such a script stops at an overflow, since the counts of carries may start at zero. A new operator notes when each key's latest change was sent, and stops the script if an older one from another file still stands at a barrier.

**Undone.** We also passed over each line that repeats the columns' names. A review by a model showed that this dropped a true row in the middle of a file, in silence. The script's code can't tell a file's first line from the others, and a stop at each such line would halt scripts that filter their headers out. So a header is a row in version 1, as before.

**Test.** `OverflowsTest.theFirstPlanVersionStopsTooAndItsStateCarriesOn`, `FolderChangesModelTest.theFirstPlanVersionStopsAtAnOlderChangeThatStaysLast` and, for the row that looks like a header, a case in `formats.sql`.

**Cost.** A time for each key of a folder of changes. The comparison with Flink lost its four questions about numbers that wrap, since no script does that now.

**Later.** The check of files [became a filter](repeated-file-stopped-plan-version-1.md). `CutValues` stops versions 1 and 2 at three more wrong answers, each only where it strikes: text whose lost fraction decides a comparison, a default of `LAG` that is cut, and part of a millisecond in `TIMESTAMPADD`. They can't give the right answer, since stored rows would then not match their retractions. `queries.sql` has the cases.

We also stopped version 1 at a time with too many digits in a key, and took that out again. It halts a script whose times never collide, and a column of event time can't be declared with more digits, so such a script had no way on.

**Left.** A `BIGINT` sum that has wrapped already looks like any other. A CSV header, such a time, a deletion in a temporal join, an empty aggregate of the user's own, and Parquet's text as bytes still need version 2, and don't stop. We did not try the last three.

A tester found that the stop for text also came at `'100.50' >= 100`, whose answer the cut leaves right. It now goes by the operator, and `queries.sql` has the case.

Another tester found that the check compiled a pattern for each row, so that `WHERE s > 100` over 24 million texts took 25 s where 0.7.0 took 6. It is now a loop, and took 8 and 11 s beside 5 and 4 s at version 3, on a busy machine. The rest is the exact parse, which the check needs. No test times it.
