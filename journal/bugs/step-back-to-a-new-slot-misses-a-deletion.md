# A step back passed if its slot had a new name

**Found by** a tester of this round, a model.

**How it showed.** A row that was deleted while the pipeline was stopped stayed in its copy.

**Cause.** `SlotRules.checkRewind` let another slot pass, which suits only a fork. A new snapshot has no deletions.

**Fix.** It refuses every step back of the same pipeline.

**Test.** `SlotRulesTest`. The case was written with the fix, and fails on the code before it.

**What failed on the way.** Nothing. A fork from a later epoch with a slot that does not exist is still accepted, and then stops, since the command can't tell it from a copy that was made in time.

**Cost.** None.
