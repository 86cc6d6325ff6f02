# A hidden copy that was destroyed while its leader was down passed for a file that a reader had moved

**Found by** the fixer of `s3-server-crash-loses-file`, a model, as a limit of that fix. It had not been staged.

**How it showed.** A reader moves files away. The leader dies between an epoch's mark and the step that shows a file, and something deletes hidden files or aborts uploads. The next leader goes on, and the records are lost.

**Cause.** "The copy has gone and the file is absent" is also what a file looks like that was shown and moved.

**Fix, in part.** Each mark now names a witness, a hidden copy that is never shown and goes only once the mark is spent. A cleaner, `rm` with a pattern, or an abort of all uploads takes it too, and the next leader then stops and asks.
A directory's mark is now always spent, so that a witness which has rightly gone raises no doubt.

**Why the rest can't be mended.** If only the copy is destroyed, the folder is the same in every name and byte as after a rename that a reader followed at once. Neither a rename nor a completion can write a note in the same step.
So a leader must lose the file in one case, double it in the other, or stop in both, and stopping would need an operator after plain failovers. `faults/known/restores/destroyed-copy-passes-for-moved.sh` shows this.

**Tests.** `OutputFolderTest.copiesThatAreSweptAwayBetweenTwoLeadersAreNotTakenForShown` and `PublishingTest.uploadsThatAreAllAbortedBetweenTwoLeadersAreNotTakenForMovedFiles` first failed with "Expecting code to raise a throwable".

**What failed on the way.** Always spending the mark let a slow leader make a deleted mark again, which `aDirectoryShowsEachFileOnceWhereverALeaderStalls` caught. It now looks once more, and deletes it.
The slower publishing then failed `StorageTest.anOutputFolderThatIsDownStopsThePipelineUntilItReturns`, with 2,209 ms against 2,000. After two minutes of failures, the publisher's pause alone could be 2 s. Its pauses now begin to grow a minute later.

**A relative.** A tester, a model, saw in the code that a file in doubt was dropped if a redirect changed its compression, and so its name. The output now waits, and says why. `aFileInDoubtIsNotDroppedWhenItsNameChanges` was written with that fix, and was not seen to fail.

**Cost.** For each epoch and output, a directory gets two more small durable writes and a listing, and S3 gets three more requests. Not measured.
