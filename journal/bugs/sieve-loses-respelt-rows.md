# Respelt rows were lost in an epoch with a refused row

**Found by** the tester of the last landing's fixes, a model. [The wider fix](copy-loses-rows-whose-keys-are-respelt.md) had admitted it.

**How it showed.** A copy with a `citext` key had 141 of 201 rows after its keys were put in lower case, if one row of that epoch was set aside.

**Cause.** Such an epoch is loaded bit by bit in the tasks' order, so a later task's deletion won.

**Fix.** `RespeltEpoch` moves a row that should outlive another task's deletion to the epoch's end. The loader then follows that order strictly. It also gets the deletions of a row's old spellings with the row, so that it respells it.

**Test.** `PostgresSinkTest.aKeyThatIsRespeltKeepsItsRowThoughAnotherIsRefused`.

**What failed on the way.** Just dropping the deletion was given up on paper, since that task's earlier row would then have won.

**Cost.** Such an epoch is read once more, and the last rows of its keys with several spellings are held in memory.
