# The wrong INSERTs were merged

**Found by** an independent tester, a model, in [the fix for divided tables](divided-tables-lose-or-keep-rows.md).

**How it showed.**

- One INSERT filtered an archive of changes, and another the live changes that followed it. A row that was deleted live came back with the archive's values. Release 0.7.0 was right.
- With `EXISTS` in one INSERT and `NOT EXISTS` in the next, every row that moved between them was lost, as in 0.7.0.
- So were half the rows of two totals over two declarations of one folder.

**Cause.** All of a table's updating INSERTs were merged if two shared a declaration, or if any filtered a change stream. Appending ones never were, and an anti join did not count as updating.

**Fix.** `MeetingInserts` groups the INSERTs that read one place, whatever it is called. Those whose keys come from inputs that follow each other are kept apart. An appending INSERT joins a group only through an input that gives a key, so that a dump is not merged for sharing a dimension. Its rows are put in order before the merge, where reading positions used to make up for the last shuffle. Beneath a union that can't be done, so those rows are also written directly.

**Tests.** `SharedKeysTest.insertsAreMergedIfTheyReadOneInputSideBySide` and `UpsertOutputsTest.aRowThatMovesToAnAppendingInsertStays`.

**Cost.** The merge keeps an appending INSERT's last row for each key. Two declarations count as one input only if they spell its place alike.

The same tester moved a script from plan version 2 to 3. Its new merge started empty, so one INSERT deleted 1,000 keys that another had given before the move. Nothing has those rows, so the move now asks first, unless the INSERTs are proved exclusive or only filter their input (`UpsertOutputsTest.aMergeStartsEmptyOnlyIfItNeedsNoEarlierRows`). It also asks for INSERTs that are exclusive but can't be proved so. An upgrade that keeps its version does not ask.

**Left.** The same tester found that [a dump and a keyed stream under one `UNION ALL`](../../faults/known/sql/union-with-a-dump-keeps-deleted-rows.sh) keep a deleted row, as in 0.7.0. The union's operator holds both rows, and shows the dump's when the stream retracts its own. To tell that from two branches that both give a key, it would have to store each row's branch. No fix was tried.

**A fault of that mend,** which a third tester found. A dump and a change stream that both joined one table by the key were merged, so the stream's deletions brought the dump's rows back, where 0.7.0 was right. A join's equality now counts only if no change stream gives the updating INSERT's keys, and `SharedKeysTest` has a row that failed without that. Such a pair can still lose a row that moves, and so can one that joins on [another column](../../faults/known/sql/row-that-moves-by-a-join-on-another-column-is-lost.sh). Three rounds of rules about which INSERTs meet have each left a gap. The cause is that a merge can't tell a row that left from a key that was deleted.

The same tester found that the question about a merge which starts empty also comes when an INSERT of other keys is [added](../../faults/known/sql/added-insert-is-refused.sh), where 0.7.0 asked nothing. It stays, since without it rows are deleted in silence.
