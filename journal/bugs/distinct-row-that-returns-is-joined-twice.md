# A DISTINCT row that returned was joined twice

**Found by** a tester of earlier fixes, a model, as what [one of them](shared-distinct-doubles-a-joins-row.md) left open.

**How it showed.** A row came back just as it expired, and later rows found it twice, if the join left out one of its columns.

**Cause.** The `DISTINCT` and the join timed their copies apart, so the join could not tell a row that had returned from a second row that looked the same.

**Fix.** [Each copy has the deadline that its row came with](../sql-expiry.md). A new row replaces an equal one that had expired when it was written.

**Test.** `JoinRenewalsTest.aRowThatReturnsTakesThePlaceOfItsExpiredCopy`, which also has the row behind another join, a union and a total.
