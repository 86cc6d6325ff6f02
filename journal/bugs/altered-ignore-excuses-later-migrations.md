# `altered=ignore` excused every later migration

**Found by** the check of what the known issues left out, by a model.

**How it showed.** The option was given for a harmless migration. A later one multiplied each price by 100, and the copy kept the old prices with no word.

**Cause.** The option was a standing setting.

**Fix.** A version's first epoch puts an unused `Excuse` in the cursor, and the next look at the catalog uses it up. It then covers only the changes that the log had by then. Later versions don't inherit the option. The cursor remembers a `DEFERRABLE` key or children that were excused.

**Test.** `TableWatchTest.anExcuseCoversWhatWasAlteredWhenItsVersionBeganAndNoMore`.

**What failed on the way.** Letting the option lapse at the first commit, as `lost=` does, was dropped on paper. That epoch can commit before the reader has reached the server.
