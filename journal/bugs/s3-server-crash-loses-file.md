# A copy that had gone passed for a file that was shown

Scripts: `promises/s3-server-crash-loses-file.sh`, `known/s3-abort-loses-file.sh` and `restores/old-release-deletes-unshown-files.sh`. The independent checks of the promises and of restores, both models, found the first and the last.
The project's documents admitted the second.

**How it showed.** MinIO was killed while it completed an upload. The file was lost in silence, or the output stopped for good on "parts could not be found". An upload that was aborted, or a hidden copy that a node of 0.2.0 deleted, was lost in the same way.

**Cause.** "No such upload", and an absent hidden copy, were taken for "shown, and perhaps moved away".

**Fix.** Only the leader shows files, and the SDK no longer repeats a completion, so the leader knows of every request that had no answer. Its node remembers the tickets that it answers for. If one has gone and left no file,
the leader notes the doubt beside the mark, and stops to ask. Deleting the mark then writes only those files again. An upload that has lost its part was never shown, so it is replaced, under a ticket that is made by create-if-absent.

**What can't be known.** After a change of leader, "gone and absent" is the usual state of a file that a reader has moved. Stopping there would halt on a plain failover, so it is trusted where a file of the previous epoch has been moved away too.
A file can therefore still be lost if a reader moves files, the leader dies between the mark and the completion, and the upload is destroyed before the next leader comes. No note can be written in one step with a completion, so we know of no way to tell.

**Designs set aside.** Always writing the file again doubles it for a reader that moves files. Leaving the completions with the nodes would have put a file in doubt whenever such a node was killed.

**A wrong turn.** The note of doubt first ended in the file's name. `s3-abort-loses-file.sh` then counted it as the file, and passed for the wrong reason. A reader's pattern could have done the same.

**Tests.** In `PublishingTest`: `anUploadThatGoesWithoutItsFileStopsEveryLeaderUntilSomeoneSays`, `aLeaderThatDiesWithTheServerLosesNoFileWhereNoReaderMovesAny` and `anUploadThatHasLostItsPartIsWrittenAgainOnce`.
Also `OutputFolderTest.aCopyThatIsDeletedOnceItIsMarkedStopsTheOutputUntilSomeoneSays` and `S3FaultsTest.aCompletionThatHadNoAnswerIsNotQuietlySentAgain`.

**Cost.** The leader makes one request for each file, 32 at a time, where the nodes shared them. An output can stop for an operator after its server crashes, or after a lost reply if a reader took the file at once. Not measured.
