# Under `repeats=new`, a file was read again after its subfolder had moved

**Found by** the independent check of Kafka and folders, a model, as a lead. It was then wrongly listed as a limit of the design.

**How it showed.** A file that grew as its subfolder was moved and linked back was read from its start.

**Cause.** A cursor noted only the input's top folder, so the file passed for a new batch.

**Fix.** A cursor also notes the nearest subfolder that is a link's target or a mount. If that has changed and the file starts with what was read, it asks, whether or not it was seen to go.

**Test.** `MovedFilesTest.aFileThatGrewAsItsSubfolderWasMovedAndLinkedBackAsks`, which fails without the fix. No test mounts anything.

**What failed on the way.** Noting every subfolder would ask about each that a job deletes and makes again. `aSubfolderThatIsMadeAgainInPlaceHasNewFiles` holds that.

**Cost.** Three more looks for each subfolder in a listing. It waits for feature level 6.
