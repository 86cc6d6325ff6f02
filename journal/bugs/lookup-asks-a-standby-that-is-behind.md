# A lookup asked a standby that was behind

**Found by** the last landing's tester of SQL and connectors, a model.

**How it showed.** A URL listed the standby first. The output found the primary, while a lookup join dropped rows and gave old values.

**Cause.** Lookups left the driver's `targetServerType` at `any`.

**Fix.** It is now `preferPrimary`, unless the URL says otherwise.

**Test.** `PostgresFinderTest.ofSeveralServersThePrimaryIsAsked`. The test was written with the fix, and not run without it. The original script showed the failure.

**What failed on the way.** Nothing. `primary` would have stopped the lookups that name only a standby.

**Cost.** Such lookups now load the primary. A connection that was opened while only a standby answered stayed with that, until [a later fix](lookup-stays-on-the-standby.md).
