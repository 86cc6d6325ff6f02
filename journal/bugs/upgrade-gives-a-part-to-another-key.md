# An upgrade gave one key's part to another

**Found by** an independent tester, a model, which added `expireAfter` to a running operator with maps.

**How it showed.** The pipeline failed for good with `part 0 of the key's state is missing`. Another key's part 0 may have been overwritten too.

**Cause.** `MovingKey` selected its key only if that had come with parts, on the assumption that a rewrite adds none. But giving entries a later time can make a root outgrow its key's value. The new part then went to the key before.
Release 0.4.0 has the same code, though its times seldom change their width. With packed nodes they nearly always do.

**Fix.** `MovingKey` always selects its key, and keeps track of parts that are added. `SnapshotCopyTest` now holds it to the rewriting of whole cells, which replays use, under random changes to parts.
