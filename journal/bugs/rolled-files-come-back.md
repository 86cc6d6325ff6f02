# A rolling folder's files came back

This also covers `rolling-files-come-back`. The independent checks of the lake and of the design found them, both models.

**How it showed.** A reader that moved files away got rows again after the leader was killed, or once a second while one partition could not be written.

**Cause.** `CommitLog` copied each draft into view and deleted the drafts afterwards, so showing a file used nothing up.

**Fix.** The commit still says which drafts count. `OutputFolder` now shows them, under a mark for the roll's last epoch, by a rename or by completing an upload. So a roll has the same witness, the same notes of moves and the same question as any epoch. Renaming the drafts themselves would have been cheaper, but would have been a second copy of that logic, and nodes of 0.5.0 could not have prepared drafts on S3.

**Test.** `RollingGuardsTest.aFileThatWasTakenStaysAwayThoughItsRollFailedHalfway`. The tests were written after the fix, and were not run without it. The scripts pass with it.

**What remains.** A roll that a leader of 0.5.0 left half shown has no record of what was taken, so its absent files are shown.

**Cost.** Each roll writes a mark and a witness, and on S3 each file is a multipart copy. This was not measured.
