# Parquet's JSON and maps were refused or misread

**Found by** an independent tester, a model, in two fixes of this round. None of it was released.

**How it showed.** A JSON column that a script declared as a `ROW` was refused with "no file has the column j.a". JSON that was not UTF-8, declared as a map, gave the row `{bad=...}`. A map's key that was not UTF-8 stopped the input, even if no query used the map.

**Cause.** `AbsentColumns` knew only the paths that a file declares. The marker of a bad value was an object, which a map's reader takes, and a key had no place for one.

**Fix.** Any path beneath JSON or a map counts as found. The marker is an array of an object and an array, which no typed reader takes, and it stands for the whole of a map that has a bad key. Unmarked bytes that are read as text use the same marker, in place of two ways of their own.

**Test.** The three of `ForeignTablesIT` whose names begin with `json` and `aKeyThat`. Each failed before.

**Cost.** One check of each key's class, which was not timed.

**A fault of the fix,** which another tester, a model, found. A file does declare the fields of a map's rows, so a misspelt one was again NULL in every row, as in 0.7.0. Beneath a map of rows, a name now counts as a key only if the script reads one of those fields within it (`aFieldThatNoValueOfAMapHasIsRefused`).

That still passed a misspelt field beneath a map of maps, or beneath a key. Each path is now followed through the file's type, and may name one key for each map (`soIsOneInAMapOfMapsOrBeneathAKey`, which failed before). Names alone can't tell `m.byer.id` from the key `byer`, so from plan version 3 the script's list also marks where it reads a map.

**Left.** A tester, a model, found that [a map which is read as a row gives Base64](../../faults/known/sql/parquet-map-read-as-a-row-gives-base64.sh) for unmarked bytes, as in 0.7.0. The script's `text=` names the key, so it matches no field of the file. `TextFields` gives all of a map's values one type, while a row may read one key as text and another as bytes. A fix would also change what running scripts get, so it needs a plan rule. None was tried.

**Two faults of the marks,** which a tester, a model, found before the release. A file's row of rows was refused if it was read as a map, and so was the row beneath a map's key. Release 0.7.0 read both. The search now follows a mark in both places (`aRowOfRowsCanBeReadAsAMap`, `theRowBeneathAKeyCanBeReadAsAMap`).
