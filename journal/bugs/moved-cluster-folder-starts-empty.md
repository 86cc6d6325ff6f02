# A cluster's folder that was moved used the old place's store

Script: `admin/moved-cluster-folder-starts-empty.sh`. The independent check of administration, a model, found it.

**Cause.** The default store was remembered as an absolute path.

**Fix.** A store in the cluster's own folder is remembered by its name. A folder of 0.3.0 or earlier gets that at its next `cluster up`; if it is moved before then, it needs `--store`.

**Test.** `LocalClusterTest`.

**Cost.** None.
