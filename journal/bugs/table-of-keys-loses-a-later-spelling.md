# A table of keys lost a later spelling's row

**Found by** an independent check of the change that withdrew triggers' trials, a model. No release had it.

**How it showed.** A table had only a key, which a trigger put in lower case. Three epochs wrote `Ann`, wrote `ANN` and deleted `Ann`. The row went, though `ANN` had written over it.

**Cause.** The output learns a row's key from what its upsert returns. With nothing to replace, the upsert is `DO NOTHING`, which returns no row that it meets.

**Fix.** If a trigger sets a key's column, and a written key is not in the table, the epoch is loaded by its spellings. The upsert that is taken back then sets a key's column to itself, and so returns each row. If the user may update no such column, the output stops and names the trigger.

**Test.** `TriggeredKeysTest.aRowOfKeysAloneBelongsToItsLastSpelling` failed without the fix.

**Cost.** Such an output needs `UPDATE` on a column of its key, once two spellings meet.
