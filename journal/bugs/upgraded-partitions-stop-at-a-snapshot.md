# An upgraded folder of changes stopped at its snapshot

**Found by** the check of SQL's change streams, a model, before any release had it.

**How it showed.** A script of 0.6.0 was upgraded halfway through a partitioned folder, whose last partition was a snapshot with no time. At the end it failed for ever, saying that an old row was not known, though every change had one.

**Cause.** Release 0.6.0 noted only that a key's history began with a retraction, and not of which row. That was taken for a retraction with only a key, which leaves the order in doubt.

**Fix.** Such a row has a mark of its own, and counts as the snapshot's, as it did in 0.6.0.

**Test.** `ChangeStreamsTest.whatRelease060KeptOfPartitionsCarriesOver`.
