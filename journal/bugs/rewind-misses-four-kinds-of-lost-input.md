# A rewind missed four kinds of lost input

**Found by** two testers of the last landing, both models. [Putting tables back](restore-leaves-stale-rows-in-a-table.md) caused it.

**How it showed.** `--republish` exited with 0, and deleted rows that could not be made again. The first case was silent, and in the others the pipeline then stopped.

| Case | Cause | Fix |
|---|---|---|
| `second-fork-deletes-rows-whose-files-have-gone.sh` | `RereadCheck` saw only the parent's history. | It also asks what each relative has read that has written the place since. One that has forgotten files counts as a loss. |
| `fork-deletes-rows-whose-snapshot-has-expired.sh` | Iceberg had no `checkNoneLost`. | That is given the planned partitions, which name the snapshot. A failure to ask any connector now refuses too. |
| `step-back-deletes-unpublished-rows-whose-input-has-gone.sh` | The check was skipped if no key differed yet. | Output that awaits publishing counts. |
| `fork-deletes-rows-of-a-replaced-file.sh` | Files were compared by name, and ranges by number. | `OverwrittenFiles` compares each file's planned end. |

**Tests.** `RewindIT`'s `noRowOfAnEarlierForkIsTakenBackWhoseFileHasGone`, `noRowIsTakenBackThatAwaitsPublishingAndWhoseFileHasGone` and `noRowIsTakenBackWhoseFileWasOverwritten` were each seen to fail without the fix. `IcebergTableTest.anExpiredSnapshotIsALossUnlessAllOfItWasRead` covers the snapshot. Nothing tests a relative that has forgotten files.

**What is left.** A fork that has left the store has no record of its files, so [the operator must vouch for them](fork-deletes-rows-of-a-purged-fork.md).
A plan has only the checksum of a file's last 256 bytes, so an edit that keeps those in place passes. So does a file that is deleted while the command runs.

**Cost.** A bounded file that was mended since the submission must be named in `lost=`. If any file has changed, the command itself must reach the folder. An input's server must answer. Every pipeline's manifest is read once more.
