# An output trusted a commit that the standby lacked

An independent check of SQL and its connectors found this, a model.

**How it showed.** A commit waited for a synchronous standby, the primary restarted, and the failover then lost the epoch.

**Cause.** After the restart the commit was visible, and a plain read took that for a confirmation.

**Fix.** The last epoch is read with `FOR KEY SHARE`, in a transaction of its own. That is logged, so its commit waits for the standby to have all before it.

**Test.** `PostgresSinkTest.anEpochCountsOnlyOnceASynchronousStandbyHasIt`. It fails without the fix.

**Cost.** Each batch, and each check of a quiet table, makes one more durable commit. This was not measured.
