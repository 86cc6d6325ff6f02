# Backups that were no use

**Found by** a tester of the first landing, and the independent check of the operator's tools (`upkeep/`), a model.

**How it showed.** With a short list of servers, a backup was sealed though it lacked its pipelines (`backup-with-a-short-list-of-servers-is-complete.sh`). Release 0.4.0 could not read a backup of its own store (`backup-before-the-new-release-is-no-way-back.sh`).

**Cause.** Servers' labels were checked only before a write. A backup's summary was always written in the current format.

**Fix.** `backup` and `restore` check the labels first. A store whose last term is of an earlier release is copied as it is, and is marked as restored.

**Test.** Two cases of `BackupTest`, both seen to fail.

**What failed on the way.** Checking labels in every command would make `status` need every server.

**Cost.** Such an old store's backup has its garbage too.
