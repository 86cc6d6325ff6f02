# An archived file hid that a place was ahead

**Found by** a tester of the fourth landing, a model.

**How it showed.** A followed file was read, archived, and put back for a step back into a new folder. An upgrade back to the old folder then passed without `--republish`, and doubled its records.

**Cause.** `LeftPlaces` counted only the positions in snapshots, which lose a file once it has left its folder.

**Fix.** Its note also has the pipeline's whole count of records, which includes such files.

**Test.** `StepBackPlacesTest.aPlaceIsAheadByTheRecordsOfFilesThatHaveLeftTheirFolderToo`, written first and seen to fail.

**What failed on the way.** The list of files to read again can't serve, since only the restored epoch has it. At first an ended relative's place was still compared by positions alone. The next tester doubled it, so that count is compared too (`soIsThePlaceOfARelative`, seen to fail).

**Cost.** Files that left before the epoch of the step back count too. So a return to the old place can need `--republish` for a while after the pipeline has caught up. So can a fork's move to its parent's place, since its count starts without the files that had left.
We tried counting only the files that the restored epoch lists as owed. Two testers then doubled output, after that epoch had expired and after a second fork, so we went back to the whole counts.
Those refusals have since ended: the epoch of a fork or a step back now stores the count that its state had, where the commits since then show it.
