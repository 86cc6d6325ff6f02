# The role `status` was shown passwords

**Found.** The independent check of the product's guards, a model, confirmed it with `status-role-sees-a-token.sh`. Prometheus has that role.

**Cause.** Commands refuse a parameter whose name looks like a credential's, and every other value was shown to all roles. No list of names is complete: `slack.token` and `db.password.prod` were not on it.

**Fix.** Only roles that may read captures, which have the parameters anyway, are shown values. We did not widen the list, which would have refused parameters such as `password.least-length` that work today.

**Test.** `RolesTest.statusShowsAParametersValueOnlyToThoseWhoMayReadCaptures` failed without the fix.

**Cost.** Holders of `status` and `operate` see `(hidden)` for every value. `operate` can still read them in the manifest.
