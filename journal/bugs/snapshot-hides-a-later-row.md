# A snapshot with no time hides a later row (open)

- **Found by** a tester of earlier fixes, a model. The case is `faults/known/sql/snapshot-hides-a-later-row.sh`.
- **How it shows.** In a change stream that is partitioned by region, a key has changes in three folders, and its live row is missing.
- **Cause.** `Changelogs.acrossFolders` lets the snapshot's row displace a later one that has a time, and forgets the latter. The third folder then deletes the snapshot's row. [The fix for second snapshots](second-snapshot-loses-to-older-changes.md) left this gap.
- **Fix.** None was tried, since it was found minutes before the last changes for this release.
