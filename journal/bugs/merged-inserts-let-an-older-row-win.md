# Merged INSERTs let an older row win

**Found by** an independent tester, a model, in [the fix for divided tables](divided-tables-lose-or-keep-rows.md). It was never released.

**How it showed.** Two INSERTs with a `HAVING` gave one key at once, and the table kept the row that was read earlier. Release 0.7.0 was right.

**Cause.** The merge showed the row that reached it last. Only the contest between an output's tasks knows which was read last, and the merge had made one task of them.

**Fix.** Each of a key's rows takes a lane. The merge writes lane 0, and an operator with no state writes each other lane, so the rows compete by their reading positions as they did in 0.7.0. A row can't be taken out of the contest, so a lane whose row has left repeats the key's other rows. Whichever lane wins then has a live row, also where there is no contest. A key that never has two rows uses only lane 0.

`ExclusiveInserts` proves the plain cases in which two rows meet only while one is leaving, such as `g = 1` and `g = 2`. Those keep the simple merge.

| Option | Why not |
|---|---|
| Let the merge see reading positions | They would have to be in the logs, and trials would have to give the same. |
| Write rows directly, and only deletions through the merge | A row that has left can have a later position than the live one which the merge repeats. A correction at the barrier would win, but no timer fires there. |
| One lane for each INSERT | The merge would have to remember every deleted key, or write every row to every lane. |

**Tests.** `MergedInsertsModelTest` gives and takes back rows at random, and holds the contest. It fails at once with the simple merge. `SharedKeysTest` checks which scripts get lanes and positions. On two nodes, three INSERTs gave and took back rows 24,000 times. Of the 5,090 keys that should remain, 0.7.0 lost 1,664. Now none is lost or has an older row, and `try` and `audit` find no difference.

**Cost.** Unless they are proved exclusive, N merged INSERTs have N - 1 more operators, carry reading positions, and have a clock timer, so that their records don't linger. That was not timed. A key that has lost one of several rows is written once for each lane until it has been quiet for an hour, or for the state's lifetime. An upgrade that makes the filters exclusive asks to drop the lanes' operators.

**What it does not decide.** If the last change that was read takes a row away, and two others remain, the one that reached the merge last is shown. Release 0.7.0 deleted that key. An epoch in which a key's change is an hour behind its others could still end with a row that has left.
