# Going back kept rows that were sent at least once and left no note

**Found by** reading, as the rest of [an earlier bug](fork-keeps-an-at-least-once-siblings-keys.md).

**How it showed.** A fork with `--republish` kept the keys that a sibling had sent at least once, if that sibling followed no folder, could not write marks, or ran on 0.6.0 with an output folder. Four more of the kind turned up:

- `--tables rewind`, which the known issues advised, kept those keys too. It compared only the keys that the pipeline's own captures named.
- A step back or a fork kept the pipeline's own rows of an epoch that never committed.
- A fork without `--republish` kept the keys of a deleted sibling.
- A restore, or a fork after one, kept those of a fork that the store had lost, if the parent's own output was exactly-once.

**Cause.** Marks decided whether a place was read, and marks and captures decided which keys were compared. A row that is sent at least once is in neither, so the lack of a note was taken for proof that nobody had written.

**Fix.** `UnmarkedWriters` asks the store. The family's line names every fork, and outlasts them. A fork's manifest says yes or no for a place. The answer is unknown if that manifest has gone, has lost its first version or can't be read, or if the store was restored. A node can still turn unknown into no, if the connector has no `writer()`, or the place shows that only exactly-once outputs have written it. Otherwise every key is compared, and the command asks for `--tables rewind` if any differs. An at-least-once output now counts as another writer whatever its connector says, and taking back a deleted fork's rows needs `--inputs-whole` with or without its note.

**Rejected, on paper.** Having every fork leave a note does not help one that may not, or that 0.6.0 ran. Reading every place at every fork would refuse ordinary forks of tables whose captures have expired.

**Costs.** `--tables rewind` on a shared at-least-once topic now takes back other writers' later keys, as the manual always allowed, since nothing tells them apart. The refusal says so first. Once a family has a deleted fork, each fork or step back reads its keyed topics, as each restore does. If those were ever written without a transaction and their earlier values are unknown, it needs `--tables keep` or a backup.

**Tests.** Nine cases in `GoingBackModelTest` failed before the fix. `RewindIT.aForkTakesBackWhatASiblingSentAtLeastOnce` has a real broker and no folder.
