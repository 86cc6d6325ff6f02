# A purge succeeded, and left records

This also covers `purge-misses-waiting-logs`, `purge-leaves-crash-of-stopped`, `purge-leaves-crash-record`, `purge-deletes-a-held-crash` and `purge-into-the-future-never-returns`.

**Found by** the independent checks in `protocol/`, `promises/`, `stress/` and `admin/`, all models. The project's own documents admitted the crash's text (`known/`).

| How it showed | Cause | Fix |
|---|---|---|
| A record of the range could be found 30 s later. | Only committed epochs were purged. | The leader ends the open epoch at once, and purges it too. One that can't commit in a minute is rolled back. |
| A log landed after the purge. | A pending epoch was expired while its upload ran. | The node deletes a log that lands after it was withdrawn. |
| A stopped pipeline kept its last crash's evidence. | The last attempt might still commit, so nothing of it was garbage. | `Entry.AttemptEnded` ends it. A stopped pipeline is also swept again from time to time. |
| A crash's text stayed in old changes. | A summary waited for 16 changes. | An eviction is followed by a summary and a trim. |
| A held crash was deleted. | Only epochs were compared with holds. | Crashes are too. |
| A range that ended in the future never returned. | Each repeat of the request took its own time as the end. | The client cuts the range once. |

**Tests.** `StorageTest.aPurgeTakesTheOpenEpoch` and `aPurgeOfAStoppedPipelineTakesWhatItsLastAttemptLeftAndItsOldChanges`, and `UploadQueueTest.aCaptureThatLandsAfterItWasWithdrawnIsDeleted`. `LifecycleTest.aPurgeIsRefusedForACrashThatIsHeld` has the held crash. `PurgeRangeTest`, written a landing later, has the last row. With the cut undone, the range ended a day ahead.

**What failed on the way.** We first had the purge wait for pending logs. `LateCaptureTest` showed that it then never answers while they are stuck. Aborting the upload is not enough, since a proxy may already hold the whole request.
We first cut the range by the client's clock. A tester of the fixes, a model, showed that a slow one then left records (`purge-stops-at-the-clients-clock`), so the controller's pulse counts too. `PurgeRangeTest` has that too, and with the pulse left out the range ended an hour early.

**Cost.** A purge waits for one commit. A late log is in the store for a moment after the command returns, and a crash's text for 10 s or more, which readers of the old changes get.
