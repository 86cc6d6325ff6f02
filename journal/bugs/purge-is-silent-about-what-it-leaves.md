# `purge` was silent about what it leaves

**Found by** a review of the manual's caveats, by a model.

**How it showed.** `purge` succeeded, while a backup and `reprise_refused` still had the records.

**Cause.** It deletes only in the store, and only the manual said so.

**Fix.** It names the state, each place that an output has had, what those set aside, and backups.

**Set aside.** Deleting from `reprise_refused` was not built. A row there is the only copy of output that was confirmed, and a purge is also used just to free room. The store does not know where its backups are.

**Test.** `PurgeLeavingsTest`, and a check in `TeamsIT`. **Cost.** One more read of the manifest.
