# A key's changes in several files lost their order

**Found by** the author of the fix that keeps each key's row, a model.

**How it showed.** By reading. A folder's files are read side by side, so an older change could be a key's last.

**Cause.** That fix made the order matter for every `debezium-json` table with a primary key.

**Fix.** Such a folder gets `serial=true`. One task has all its files, and reads none while one with an earlier name has more.

**Test.** `SqlIT.aKeysChangesAreReadInTheOrderOfTheirFiles`.

**What failed on the way.** No rule by rows alone can tell a repeated change from an early one, so the order must come from the reader.

**Cost.** One task reads the whole folder.
