# Backups ran when they should have waited

**Found by** the independent check of the operator's tools (`upkeep/`), a model.

**How it showed.** A backup of 0.4.0 ran after `reprise restore` had said that it would wait, and a node ran on a restored backup beside its original (`restore-lets-an-old-backup-run.sh`, `node-runs-on-a-backup-beside-its-original.sh`). A copy also fenced its original's Kafka producers (`copy-fences-the-originals-kafka-output.sh`).

**Cause.** A pipeline with no home took any store for its own. Only a term named the original's URL, and a backup has no term. Only `--republish` gave a restored output's writer a new name.

**Fix.** A home that `restore` makes says so, and a pipeline with no home waits there. A backup notes its original's URL, and passes it on. A connector's output that a restore gives a new place gets its timeline's name.

**Test.** `AwaitedRestoreTest.aPipelineOfAnEarlierReleaseWaitsOnceItsStoreIsDeclaredRestored` and `CopiedStoreTest.aNodeOnARestoredBackupStopsWhileTheOriginalRuns`, both seen to fail. `aConnectorsNewPlaceGetsAWriterOfAnotherName` was written after its fix.

**What failed on the way.** Writing a home into each old manifest would have made the store unreadable to its own release.

**Cost.** None. A backup that 0.5.0 made still names no original.
