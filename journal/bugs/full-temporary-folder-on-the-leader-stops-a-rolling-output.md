# A full temporary folder stopped a rolling output

The independent check of moves found this, a model.

**How it showed.** With the leader's temporary folder full, no file appeared, and the leader stayed.

**Cause.** A draft grew only in that folder. The leader stands in for a node that fails, but nobody stands in for the leader.

**Fix.** `Spool` keeps in memory what the disk does not take. That counts towards the writer's 64 MB.

**Test.** `SpoolTest`. It tests the new class, so it was not run without the fix.

**Cost.** While the folder is full, files end at 64 MB or less.
