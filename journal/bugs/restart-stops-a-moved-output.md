# A plain restart stopped an S3 output whose reader moves files

- **Found by** a tester of the operator's tools, a model, in landing 4. It was a regression from [the fix for uploads that have gone](s3-server-crash-loses-file.md).
- **How it showed.** A leader ended just after it had shown an epoch's files, while the manifest did not yet say that the epoch before was published. The next leader said that the files were in doubt, and waited for the operator. Nothing was lost. A plain `cluster down` under load did it once.
- **Cause.** The new leader published the earlier epoch again, and in tidying up deleted that epoch's mark. The mark names the file by which `Showing.trusts` sees that a reader moves files.
- **Fix.** Repeating an epoch leaves its mark. The later epoch deletes it, once its own files are out.
- **Test.** `PublishingTest.aLeaderThatRepeatsTheEpochBeforeKeepsWhatThatSaysOfTheReader`, which first failed with "can't tell whether".
- **What failed on the way.** On paper, keeping every earlier mark: one that a slow leader has made again should still go.
- **Cost.** One small object may stay until the next epoch.
