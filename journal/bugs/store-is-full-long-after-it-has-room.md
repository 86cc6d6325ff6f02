# `status` said that the store was full long after it had room

**Found.** A model found it with `--epoch 10m`, in the study of a fleet's limits.

**Cause.** News of a full store stood until the next commit, since a full S3 server does not always say why it fails a write. Under a fixed epoch, it stood even while no commit was due.

**Fix.** Between barriers, the verdict ends with the news.

**Test.** `StorageTest.statusStopsSayingThatTheStoreIsFullThoughTheNextCommitIsFarOff` failed without the fix.

**Cost.** None is known.
