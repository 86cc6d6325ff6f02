# A purged fork with at-least-once output went unseen

**Found by** the check of going back, a model.

**How it showed.** A fork wrote to a topic at least once, and was purged. A second fork with `--tables rewind` was not asked for `--inputs-whole`. It either left the first one's keys in the topic, or took them back and then waited for a restore that the store did not need.

**Cause.** Commands took such a place to have no marks, and never looked. Its leader does note commits there, unless the pipeline also has an output folder.

**Fix.** Commands read those notes, and any relative's that the store has lost needs the operator's word. A fork that follows a folder leaves one in each at-least-once place.

**Test.** `GoingBackModelTest.takingBackTheRowsOfAPurgedAtLeastOnceForkNeedsTheOperatorsWord`.
