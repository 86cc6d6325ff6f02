# An upgrade was judged by a history that had moved on

This also covers `upgrade-undoes-rescale`, `redirect-misses-rescaled-epochs`, `input-added-again-is-never-read` and `upgrade-refused-after-step-back`.

**Found by** the independent checks of the operator's tools (`admin/`), the promises (`promises/`) and the protocol (`protocol/`), all models.

**How it showed.** An operator's first state committed while `upgrade` was on its way, so a changed key function was never tried, and 100 of 200 counts were wrong.
A `rescale` in that time was undone, and `--redirect` missed the epochs of a version that started in it.

**Cause.** The client works out the plan and tries the state from the history that it read. The leader asked only whether another upgrade had come between.

**Fix.** The request says what the client saw (`Request.Seen`). If the width has changed since, or there is state that was not tried, the leader answers `Outdated`, and the client prepares it again, up to four times.
A refused request's jar is deleted.

**The restored epoch.** A step back commits the old snapshots under the new submission and the old plan. If it dropped an input, that input's position had no known place, and passed for a position in any.
An input of that name is now refused until the next commit. If it added one, the next upgrade looked for it in the old plan, and now does not.

**Tests.** `UpgradesTest`, written with the fix, since it needs the new request.

**What failed on the way.** Nothing.

**Cost.** An upgrade that is overtaken does its checks twice. Not measured.
