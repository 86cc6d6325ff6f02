# A fork kept the keys that a sibling had sent at least once

**Found by** the check of going back, a model.

**How it showed.** A fork wrote its parent's compacted topic with `delivery=at-least-once`, and was cancelled. A second fork of that parent took the topic with `--republish`. It neither took the first one's keys back nor asked for `--tables`. Release 0.6.0 did the same.

**Cause.** `PlaceSurvey` read the notes in an at-least-once place only to find lost commits, and dropped their stamps. `PlaceChecks` goes by those stamps to tell that another fork has written there.

**Fix.** The survey gives the stamps of the notes, as it does those of an exactly-once place's marks.

**What was left.** A sibling that left no note was not seen, until [a later fix](no-note-was-taken-for-no-writer.md). That is one which follows no folder, one that had no right to leave marks, or one that 0.6.0 ran with an output folder.

**Tests.** `GoingBackModelTest.aForkTakesBackWhatASiblingSentAtLeastOnce` failed before the fix, with and without an output folder.
