# A snapshot's row was lost if it moved to an earlier partition

**Found by** a tester of the fixes, a model, with `snapshot-row-that-moves-is-lost.sh`.

**How it showed.** A partitioned folder of changes gave no row for an order that had moved from `open` to `done`, if its first change had a `ts_ms` of 0.

**Cause.** [An earlier fix](partitions-by-date-revive-a-row.md) used 0 for a snapshot's row with no time, and let that follow anything. No release had that.

**Fix.** Such a row now has `Changelogs.UNTIMED_SNAPSHOT`, and follows only changes that have no time either. A `ts_ms` of 0 is a time like any other.

**Test.** Six more cases of `ChangeStreamsTest.aKeysChangesMayLieInSeveralPartitions`, of which four failed before.

**Cost.** A second snapshot that has no times no longer replaced a row of another partition that has one, which was [mended later](second-snapshot-loses-to-older-changes.md).
