# A restore brought back rows that had been undone

**Found by** the check of going back, a model. No release had it.

**How it showed.** A backup was taken while a fork's rewind waited for its table. Restoring that backup put the undone rows back in the table, and nothing said so.

**Cause.** A backup reads a table, and adds the records of the epochs that the table had yet to get. A rewind is now such an epoch, but its changes are not records of tasks, so they were left out.

**Fix.** A backup warns, and has no copy of a place, if any of those epochs puts that place back.

**Test.** `GoingBackModelTest.aBackupHasNoCopyOfATableThatHasYetToBePutBack`.
