# A deletion missed a key that a trigger had changed

**Found by** the check of what the known issues left out, by a model.

**How it showed.** A trigger stored `Ann` as `ann`. The deletion of `Ann` left the row, and nothing said so. Two spellings in one epoch stopped the output.

**Cause.** A row's key passed the trigger, and a deletion's did not.

**Fix.** [The table says which row a key names](../spellings.md). That also mends [a respelt row that was lost](copy-loses-rows-whose-keys-are-respelt.md) and [a step back that missed a trimmed key](step-back-misses-a-key-that-the-table-trims.md).

**Test.** `RandomSpellingsTest`, in which all ten kinds of table failed without the fix, and `TableDifferenceTest.stepsBackPutARespellingTableBackAndSpareOthersRows`.
