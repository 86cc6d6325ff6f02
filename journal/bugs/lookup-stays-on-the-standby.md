# A lookup stayed on the standby

**Found by** the tester of the last landing's fixes, a model. [The wider fix](lookup-asks-a-standby-that-is-behind.md) had admitted it.

**How it showed.** The primary was restarted. A lookup still asked the standby 45 s later, and dropped rows once that was behind.

**Cause.** The driver prefers the primary only as it connects, and the pool kept its connections for ever.

**Fix.** If a URL lists several servers and the one that answered is read-only, the connection is kept for `hostRecheckSeconds`, or for five times as long as it took to open, if that is longer.

**Test.** `PostgresFinderTest.aLookupLeavesTheStandbyOnceThereIsAPrimary`.

**What failed on the way.** The test's first user had no password. That showed that under `preferPrimary` the driver hides why the servers refused. The pool now asks once more without it, and `ofSeveralServersThatRefuseALookupOneSaysWhy` holds that.

**Cost.** While there is no primary, each connection is opened again every 10 s. If the primary is silent, its lookups wait for the driver's `connectTimeout` about once a minute.
