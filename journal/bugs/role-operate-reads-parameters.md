# The role `operate` read parameters, and the records that crashes quote

- **Found by** the independent reading of the manual's caveats after release 0.7.0 (C27), and shown by a tester with `role-operate-reads-parameters.sh`. Both were models.
- **How it showed.** `apply --dry-run` printed a parameter's value to a token that `status` hides it from. The same token could read the last crashes in full.
- **Cause.** Commands read the manifest to prepare their requests, and nodes served it as it is stored.
- **Fix.** A node screens each change and summary for a token without `captures`. Values become digests, so that a file can still be compared with its pipeline, and crashes lose all but their exception's class.
- **Options.** Taking the manifest from the role would have broken `hold`, `rescale` and `apply --dry-run` in every released command. A blank for each value would have made every dry run report a difference.
- **Tests.** `ErasureTest.theRoleOperateReadsAManifestWithNoParameterAndNoRecord` failed without it. `ScreenedManifestTest` has an object with sections.
- **Cost.** A short value can be guessed from its digest. A command of 0.7.0 with such a token says that every parameter differs. A node parses the object again for each read.
