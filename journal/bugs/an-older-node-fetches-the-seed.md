# A bundle that an older node fetched kept its seed

**Found by** the check of the core and the tools, a model, before 0.7.0 was released.

**How it showed.** While a node ran 0.6.0, the new `fetch --key` wrote a bundle from which other keys' UUIDs follow.

**Cause.** The command took whatever bundle the node sent.

**Fix.** A node says that it has taken the seeds out. Otherwise the command reads the store itself.

**Test.** `RemoteTest.aBundleIsNotTakenFromANodeThatLeavesTheSeedsIn`.
