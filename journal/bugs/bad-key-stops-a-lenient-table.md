# A bad key stopped a table that ignores errors

**Found by** the independent check of SQL's functions, a model, as a lead.

**How it showed.** With `key.json.ignore-parse-errors`, a tombstone with a bad key stopped the pipeline as a NULL in a NOT NULL column.

**Cause.** The key was passed over, and its message was not.

**Fix.** The message goes too, if its row can't do without the key. A nullable key is NULL, where Flink loses the row.

**Test.** `MessagesTest.aBadKeyMayBePassedOver`.

**What failed on the way.** Nothing.

**Cost.** None is known.
