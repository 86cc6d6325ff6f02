# A change stream confirmed commits in place of a standby

**Found by** the tester of SQL and connectors, a model.

**How it showed.** With `synchronous_standby_names = '*'` and the standby away, another pipeline's epoch was confirmed, and a failover lost it.

**Cause.** The server counts any stream that has reported a flushed position, and that report is how a slot is usually moved.

**Fix.** Before each report the input reads that setting. If it has a `*`, the stream reports no position. The input then closes its stream every 5 s or so, when it has caught up, and moves the slot with `pg_replication_slot_advance`.

**Test.** `ChangeSourceTest.itIsNotTakenForASynchronousStandbyAndStillFreesTheLog`, which fails without the fix.

**Cost.** Two more queries a second. Such a server decodes its log two or three times. If `*` is set while the input runs, the stream counts for up to half a second more.
