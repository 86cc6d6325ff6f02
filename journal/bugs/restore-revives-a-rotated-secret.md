# A restore revived a rotated secret

**Found by** a model, from what [the fix for tokens](restore-revives-revoked-tokens.md) admitted.

**How it showed.** After a restore, the token that was made from the old secret opened the metrics again.

**Cause.** A rotation is kept only in the store.

**Fix.** Whatever suspends the tokens also notes that a new secret is due. A node changes it once it has joined, so it still has the old one for as long as it needs to recognise its original's controller. If no node knew of the restore, `reprise restore` changes it. The generation leaps at random, so that a process with a lost history's secret reads the store again.

**Test.** `RestoredTokensTest.aSecretThatWasReplacedDoesNotComeBack`. The test was written with the fix, and not run without it. The original script showed the failure.

**What failed on the way.** The first version did not take a backup with no pipelines and no tokens for a copy.

**Cost.** The token for metrics changes with each restore or move. Nodes take the old secret until they have elected a controller. A plain copy of a store that never had a token or a rotation keeps it until `reprise restore`, since to notice sooner every node would read every manifest as it starts.
