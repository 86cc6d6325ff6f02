# A key that no trial foresaw stopped an output that never deletes

**Found by** the check of PostgreSQL's keys, a model, before any release had it.

**How it showed.** Five kinds of trigger that had worked in 0.6.0 stopped the output at its first row: one on a partition, one that passes `NEW` to a function, one that asks for a row of the same epoch, one that draws a number, and one that asks for its schema.

**Cause.** A write failed if its key came out otherwise than in the trial, though only a deletion or a step back needs to know the key.

**Fix.** The write goes through, and a note says that these triggers can't be foreseen. While they stay as they are, a deletion that finds no row stops the output, and a step back is refused.

**Test.** `TriggeredKeysTest`.
