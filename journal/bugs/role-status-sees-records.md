# The role status saw records

- **Found by** the review of the manual's caveats, by a model.
- **How it showed.** `status` and the console showed a crash's record and its exception's message to any token.
- **Cause.** Answers were filtered by pipeline, and not by content.
- **Fix.** `PipelineStatus.withoutRecords` and `History.withoutRecords` keep only the exception's class. They cut stored texts, so they cover what 0.5.0 wrote.
- **Test.** `ErasureTest.noMarkerReachesTheRoleStatusOrOutlivesItsPurge`, the plan's seeded test of erasure. It was written with the fix. No test covers the console's pages.
- **Cost.** Such a token no longer sees why an output fails. `operate` can still read the manifest, which its commands need.
