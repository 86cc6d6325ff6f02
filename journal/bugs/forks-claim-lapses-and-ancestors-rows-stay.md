# A fork's claim lapsed, and an ancestor's rows stayed

**Found by** the models that made [the claim](forks-at-once-both-carry-on.md) and [the search for relatives](going-back-trusted-three-silences.md), which named both as left.

**How it showed.** A fork that was suspended for ten minutes, or took that long to stage, could start beside a second one, and both wrote the same records. And a fork from its parent's last epoch kept, with no word, what an ancestor had published beside that parent.

**Cause.** A clock ended the claim, though its request could still be granted. And every mark of an ancestor counted as the fork's own past.

**Fix.** No timeout ends a claim. A fork's stands until the fork has a manifest, or `purge` has deleted its code, and the command checks for that code before it asks. A step back's stands until the pipeline has another version, after which the leader refuses the request.
A fork notes when it parted from its parent (`Ancestry.partedMillis`). An ancestor's later mark counts as another fork's, so the command asks for `--tables`, once.

**Rejected, on paper.** The leader could check the claim as it commits, but it can stall between that check and its write.

**Tests.** `ForkTest.aSuspendedForkKeepsItsPlacesUntilItIsPurged`, and `GoingBackModelTest.aForkThatCarriesOnAsksOnceAboutWhatAnAncestorPublishedBesideItsParent`. No test has a step back's claim.

**Cost.** An interrupted fork needs a `purge` before another name can have its places. Whoever purges a command that is in fact alive can still race it, between its last check and its request. A fork that 0.7.0 made has no time of parting, and is judged as before.
