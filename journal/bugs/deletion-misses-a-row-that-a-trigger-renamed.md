# A deletion missed a row that a trigger had renamed

**Found by** the author of the change that withdrew triggers' trials, a model. No release had it.

**How it showed.** A trigger put a prefix before each key, and another program had written a row. An output's first act was to delete that key. The row stayed, and nothing said so.

**Cause.** Only the output's own upserts showed that a trigger changes keys. Until then, a deletion that found no row was doubted only if another case, or a lack of outer spaces, would have found one.

**Fix.** `TriggerText` looks for a trigger that reads a key's column and then sets it, other than to tidy it or to fill in a null. Under such a trigger, a deletion that finds no row in a table that has some is refused, and the trigger is named. The text only raises a doubt, and never chooses a row. So the fix adds code, and removes none.

**Test.** `TriggeredKeysTest.aDeletionThatATriggerMayHaveRenamedIsRefusedBeforeAnyKeyHasChanged` failed in all six forms without the fix.

**Cost.** Under such a trigger, the deletion of a row that never was stops the output, even if the pipeline gives keys as they are stored. A trigger whose own text never names the column, as in `NEW = tidy(NEW)` or one in C, still raises no doubt.
