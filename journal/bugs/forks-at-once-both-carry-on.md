# Two forks at once both carried on, and an unrelated pipeline barred one

This also covers `sibling-in-a-shared-folder-bars-a-fork`, which the fix for `second-fork-repeats` caused.

**Found by** a tester of the first landing's fixes, a model.

**How it showed.** Two forks of a cancelled pipeline that started together each wrote the same records to its folder. And a fork was refused because another pipeline read other files of its input folder, and shared its output.

**Causes.** A fork only read the other manifests, and claimed nothing. Any pipeline with the same input folder passed for a relative.

**Fix.** A submission names its family, which forks inherit. Each fork creates the family's next numbered note before it asks its leader, so of two the second meets the first (`ForkClaim`).
Pipelines from earlier releases have no family, and are still judged by their inputs, now with their `files=` patterns. So is a second submission of the same code.

**Tests.** In `ForkTest`, `ofForksThatAreAskedForTogetherOneCarriesOn` first failed with "[true, true, true] to contain only once: [true]", and `aPipelineThatOnlySharesItsFoldersIsNoRelative` with "[counts] would get again what other writes there".

**What remains.** A note lapses after ten minutes by the clients' clocks, so that an interrupted fork bars nobody for ever. A command that is suspended for longer, between its note and its request, can still double.

**Cost.** A small object for each fork, which stays. Not measured.
