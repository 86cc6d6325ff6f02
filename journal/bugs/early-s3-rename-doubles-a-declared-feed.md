# An object that was renamed before its commit was read twice

**Found by** a model that judged whether a rename can be told from an equal batch. In general [it can't](../limits-of-the-design.md#a-renamed-object-in-a-declared-feed).

**How it showed.** Under `repeats=new`, an object was put, read, and renamed within one epoch, as by a writer that uploads under a temporary name. Its records were published twice, with no word. Release 0.6.0 stopped. The manual still said that it would.

**Cause.** Declared feeds were exempt from every check for renames, so that a cleaner of equal batches would never stop them. But a cleaner may delete only what is committed, so the exemption was too wide.
A restart made the opposite guess. It took any equal object for one that was read and had gone, and so could lose a batch.

**Fix.** The exemption holds only for an object of which nothing was read since the last barrier. Any other that goes as an equal one comes stops the input, until it is put back or named in `lost=`. The leader's check covers a rename between two tasks' barriers.

**Set aside.** [Removing the exemption](../paths/stop-a-declared-feed-at-a-quick-rename.patch) also stops feeds that keep their declaration.

**Tests.** Four new cases of `FollowedFolderTest` failed before the fix, as did 1 of 12 seeds of `FeedModelTest.declaredObjectsThatAreRenamedAtOnce`. The model's feed of equal batches and a cleaner still never stops.
