# A step back stuck at swapped unique values

**Found by** a tester of the operator's tools, a model. It is mended in part.

**How it showed.** Two rows swapped a unique column's values by way of a third. A step back committed, and the table then refused both earlier rows for good.

**Cause.** A rewind has only each key's earlier row, so each waited for the other. The sink deletes and adds such rows together, but did so only if the epoch had deleted them itself.

**Fix.** It does so for any rows of a rewind that are left waiting (`RowSieve.replaceTogether`).

**What is left.** That is safe only if nothing could tell it from an update. A table with triggers, cascades or other columns still sticks. It would need a spare value for the column, which only its owner knows.

**Test.** `PostgresSinkTest.aRewindSwapsUniqueValuesBackInOneStep`. **Cost.** None for other epochs.
