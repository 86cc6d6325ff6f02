# A moved task replayed with its first node's constants

**Symptom.** A bundle of one task or key diverged after a move, if a static constant held a zone that differed between the two nodes. No release had this.

**Cause.** Only chains got classes for each node.

**Fix.** A log that is marked `moved-in` always replays on the classes of its own node.

**Test.** `MovesModelTest.aReplayGoesOnWithTheConstantsOfATasksNewNode`, which said "diverged" before the fix.
