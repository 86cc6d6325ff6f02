# A hidden copy that was destroyed while its leader was down passed for a file that a reader had moved

**Found by** the fixer of `s3-server-crash-loses-file`, a model, as a limit of that fix. It had not been staged.

**How it showed.** A reader moves files away. The leader dies between an epoch's mark and the step that shows a file, and something deletes hidden files or aborts uploads. The next leader goes on, and the records are lost.

**Cause.** "The copy has gone and the file is absent" is also what a file looks like that was shown and moved.

**Fix, in part.** Each mark now names a witness, a hidden copy that is never shown and goes only once the mark is spent. A cleaner, `rm` with a pattern, or an abort of all uploads takes it too, and the next leader then stops and asks.
A directory's mark is now always spent, so that a witness which has rightly gone raises no doubt.

**A second fix, for directories.** We had argued that nothing could tell the two apart, since a rename can write no note in the same step. That was wrong: it sets the time of the directory that gets the name. If that is older than the mark,
no copy that has gone was shown, and the output asks. The next leader looks before it renames anything itself.

**What we then thought could not be mended.** These two histories leave the same names, bytes and times. In both, the leader marks epoch N and dies, and the reader later takes a file of epoch N-1.

1. The leader had shown N's file, and the reader had taken it. Writing it again doubles it, and asking would make a plain failover need an operator.
2. The leader had not, and something deleted just that copy. Going on loses it.

On S3 the same holds without the reader's last step, since a bucket has no time of change, and an upload that was completed is as absent as one that was aborted.
`destroyed-copy-behind-a-busy-reader` showed the second history. The third landing [mended that for directories](destroyed-copy-behind-a-busy-reader.md), and took the second fix out again.

**Designs set aside, on paper.** A note before the rename only moves the moment at which the leader must die. A receipt after it would end the loss, but a leader that is killed between the two would then need an operator, and on S3 that gap is a whole request.
A hard link to each copy shows a file that was moved within its file system, but not one that a reader deleted.

**Tests.** `OutputFolderTest.copiesThatAreSweptAwayBetweenTwoLeadersAreNotTakenForShown` and `PublishingTest.uploadsThatAreAllAbortedBetweenTwoLeadersAreNotTakenForMovedFiles` first failed with "Expecting code to raise a throwable".
So did `OutputFolderTest.aCopyThatGoesWhileNothingComesIntoTheFolderIsNotTakenForShown`, for the second fix.

**What failed on the way.** Always spending the mark let a slow leader make a deleted mark again, which `aDirectoryShowsEachFileOnceWhereverALeaderStalls` caught. It now looks once more, and deletes it.
The slower publishing then failed `StorageTest.anOutputFolderThatIsDownStopsThePipelineUntilItReturns`, with 2,209 ms against 2,000. After two minutes of failures, the publisher's pause alone could be 2 s. Its pauses now begin to grow a minute later.

The second fix did nothing at first, because each new leader's probe wrote a draft in the top directory. It now writes that beside the anchor. It then overruled an operator who had said that a reader had a file,
which `aFileThatAReaderHasHadIsNotPutInDoubtAgain` caught, so it holds only until the question has been asked.

**A relative.** A tester, a model, saw in the code that a file in doubt was dropped if a redirect changed its compression, and so its name. The output now waits, and says why. `aFileInDoubtIsNotDroppedWhenItsNameChanges` was written with that fix, and was not seen to fail.

**Cost.** For each epoch and output, a directory gets two more small durable writes and a listing, and S3 gets three more requests. Not measured.
