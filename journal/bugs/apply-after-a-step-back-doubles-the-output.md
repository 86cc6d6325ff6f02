# An output was moved to a place that was ahead of it

An independent check of the operator's tools found this, a model.

**How it showed.** After a step back into another folder, `apply` moved the output back, and the first folder got every record again.

**Cause.** Only a fork or a step back was checked, and not the upgrades after it.

**Fix.** `MoveCheck` compares how many records of each partition have been read with what had been before each step back, and with what each relative has. Where it can't tell, as when a file has gone since, it asks for `--republish`.

**Test.** Two cases of `FamilyPlacesTest` move an output back, and into a parent's place. Both fail without the fix.

**Cost.** An upgrade that changes an output's URL reads every manifest. A step back is forgotten once its epoch has expired.
