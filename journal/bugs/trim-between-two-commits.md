# A trim between two commits made the next epochs' snapshots unreadable

**Found by** a run on eight machines, whose `status` said that the pipeline could not collect its garbage, as a change was missing.

**Cause.** A commit with 256 or more unchanged runs leaves them out, and its row names the range of changes back to the last whole list. A trim keeps every such range. But a change after the last commit, such as `Published`, is in no range
until the next commit. If an epoch outlasted a summary and its trim, that change went, and the reader then demanded it. Up to 31 changes' worth of captures could not be fetched, no backup could be made, and sweeps failed for good.

**Fix.** Only commits matter in the range. The reader passes over a missing change, and checks that each shortened commit follows the epoch before it. That also mends stores that were already affected. Keeping every change since the last commit
would have kept the text of a purged crash in a stopped pipeline.

**Test.** `ManifestTest.snapshotsStayReadableAndCopiableWhereverATrimFalls` trims at seeded points, and first failed with `NoSuchFileException`.
