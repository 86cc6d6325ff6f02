# A purge dropped a repair's corrections

- **Found by** the independent check in `heirs/`, a model, with `purge-drops-a-repairs-corrections.sh`.
- **How it showed.** A repair's epoch was purged while an at-least-once output was away. Its last values were never sent.
- **Cause.** An expired epoch lost the reason for its gap, by which the publisher knows that no task sent its output.
- **Fix.** A restored epoch keeps that reason when it expires.
- **Test.** `RepairFolderTest.aRepairsEpochIsStillKnownOnceItHasExpired`.
- **Cost.** None. A leader of 0.5.0 still has the bug, during a rolling upgrade.
