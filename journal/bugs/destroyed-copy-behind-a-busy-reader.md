# A deleted hidden copy passed for a file that was shown, if a reader was busy

**Found by** the fixer of [destroyed-copy-passes-for-moved](destroyed-copy-passes-for-moved.md), a model, as what that fix left. **It is open for one instant in a directory. On S3, [the file is now kept](aborted-upload-is-lost-behind-a-reader.md).** The receipt that is described here stopped outputs after plain kills, and [became a note before the rename](kill-as-files-appear-stops-the-output.md).

**How it showed.** The leader died between an epoch's mark and its rename. One hidden copy was deleted, and a reader took an earlier file. The next leader went on, and the copy's records were lost.

**Cause.** A copy that had gone was believed to have been shown unless something spoke against it. The directory's time could, but the reader had changed that.

**Fix.** In a directory, it is now believed only on proof. The system call after each rename makes an empty receipt, which goes once the mark is spent. A file that is absent and has no receipt is in doubt, so no deletion can
pass for a rename. The look at the directory's time is gone. A mark of 0.3.0 or before has no receipts, and is judged as those releases did.

**Tests.** `OutputFolderTest.aCopyThatGoesBehindABusyReaderIsNotTakenForShown` and `aRenameThatLacksItsNoteIsInDoubtOnlyIfItsFileHasGone` failed without the fix, as nothing was thrown.
The simulation takes a rename and its receipt as one step, so only the second test has a death between them.

**Cost.** One empty file is made and deleted for each output file, with no further sync. If a leader dies between the two calls, and the reader takes that file before the next leader looks, the output now stops and asks,
though nothing was lost. We did not measure that gap. On NFS it is a round trip.

**Set aside, on paper.** A hard link to the copy would prove a rename within that gap, by its count of links. But a copy may itself be a link to the staged part, as may other copies, so the count proves nothing.
A note before the rename needs no operator, but only makes the loss rarer.

## Why S3 stays open

The case `aborted-upload-behind-a-reader` staged two histories on MinIO, and printed the objects and uploads that the next leader found. They were the same.

| Run | The leader is killed as it asks to complete an upload, and then | The right thing is to |
|---|---|---|
| Plain | the request is dropped, and something aborts the upload | write the file again, or ask |
| `TWIN=1` | the request arrives, and the reader takes the file | go on |

The leader did the same in both up to its death, so nothing that it could write beforehand tells them apart, and the completion can write no second object. A next leader must therefore lose the first's file, double the second's, or ask in both.

We tried asking in both, by never trusting another leader's upload that has gone. All three runs of `PublishingTest.eachFileAppearsOnceWhereverALeaderStalls` then failed with "can't tell whether", on a plain change of leader.
A receipt for each file would not help, since the gap is the whole request and the receipt's, in every epoch. That would trade a loss which needs a death and an abort of just one upload for an ordinary failover that needs an operator, so we undid it.

## A receipt, weighed again in landing 4

A tester, a model, held that a receipt after each completion would do. We read the code again, and ran nothing new. In the twin the leader is dead before the server answers, so it writes no receipt, and the two histories still look the same.
A receipt would end the loss only by asking in both. The twin is just a kill and a reader that moves files, so that would stop a healthy output, as [the directory's receipt did](kill-as-files-appear-stops-the-output.md). Both cases stay open.

## A receipt, tried in landing 5

We built it. The leader put an empty object, `MARK-FILE.shown`, as soon as a completion was answered, and a later leader trusted an upload that had gone only if that was there.
The case then passed, as the output asked. But `TWIN=1` asked too, about a file that the reader had.

To see how often that comes, we ran one node on MinIO, with two tasks, epochs of 300 ms, steady input and a reader that deleted files. We killed it with `kill -9`, let the reader take what was there, and started it again.
Nothing aborted an upload. The machine was busy with other work.

| Killed | Stops with the receipt | Stops without it |
|---|---|---|
| At a random moment | 2 of 11 | 0 of 8 |
| As soon as a file appeared | 8 of 11 | 0 of 8 |

Neither run lost or doubled any of its 15,000 records, once we had answered each question. A plain kill must not need an operator, so we undid the receipt.

We also looked for evidence that the server keeps. One upload was completed and its file deleted, and another was aborted. In a bucket without versions, MinIO gave both the same status and error code when we completed again,
listed parts, uploaded a part, aborted and read the file, and it listed no version of either. We did not try Amazon, or a bucket with versions, whose delete markers could tell them apart.

A note before the completion, as a directory has, was not built. The case kills the leader after that note would have been written, and the note would add a round trip to the gap that it is meant to narrow.

## An independent check, after 0.5.0

A model that did not write the above tried to refute it. **It holds for a bucket without versions, but there was evidence to use and a silence to end.**

- With versioning, a reader's deletion leaves a marker, which a plain `HEAD` shows. If the previous epoch's file has one, and a file whose upload has gone has none, the output now stops and asks. A plain kill still needs no operator, since its file has a marker. A reader that deletes versions leaves none for either, and is trusted as before.
- Wherever a file is still taken on trust, the new leader's log now names it, so that it can be compared with what the reader had. It is not in `status`, where a plain failover would look like trouble.

**Test.** `PublishingTest.aBucketWithVersionsTellsAnAbortedUploadFromAMovedFile` has both histories on MinIO. The aborted one first failed with "Expecting code to raise a throwable". Amazon was not tried, and no test reads the log's line.

**Cost.** A few more reads for each file whose upload has gone, after a change of leader. On a folder with several servers, the marker counts only if both files are on one.
