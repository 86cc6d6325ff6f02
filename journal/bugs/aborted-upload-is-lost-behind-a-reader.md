# An aborted upload was lost behind a reader

**Found by** a fixer, a model, as [what an earlier fix left](destroyed-copy-behind-a-busy-reader.md). Release 0.7.0 listed it as a limit of the design.

**How it showed.** A leader died as it completed an upload, and something aborted that upload. A reader was moving files away, so the next leader took the file for shown. Its records were lost, and only a log said so.

**Cause.** In a bucket without versions, the two histories leave the same evidence. That entry shows it, and that stopping to ask would stop 2 of 11 plain failovers. But we drew the wrong conclusion: not knowing is no reason to throw the records away.

**Fix.** The output goes on, but first writes the file again under `.reprise/NAME/.kept/`, before the mark is spent. `status` names each such file until an operator deletes the copy or moves it into view. Each new leader lists that prefix once, so the question outlasts leaders and restores.

**Options.** Holding the staged part in the store would need a new entry in the manifest, a feature level, and a command that publishes out of order. A copy in the bucket needs none, is already in its final form, and is answered as a file in doubt is. Earlier releases pass it over.

**Tests.** `PublishingTest.aFileThatIsTakenOnTrustIsKept` on MinIO, and `KeptFilesTest` in the simulation. Both fail on 0.7.0.

**Cost.** A plain failover behind a fast reader can leave a question, which shows as a problem until it is answered. A leader makes one listing for each output bucket, and one every ten seconds while a question is open. It does not rest meanwhile.
The same instant in a directory on NFS is still open.
