# A commit counted though its wait was cancelled

**Found by** a tester of the fourth landing, a model.

**How it showed.** `pg_cancel_backend` hit an output's `COMMIT` as it waited for an absent synchronous standby. The epoch counted as confirmed, and a failover lost it.

**Cause.** The server answers such a commit with success and a warning, which the sink had switched off.

**Fix.** `PostgresSink.commit` asks for warnings, and fails on one from the server's routine for that wait, whose name does not depend on its language. The next try waits for a commit of its own, as after any failure.

**Test.** `PostgresSinkTest.aCommitWhoseWaitForTheStandbyIsCancelledDoesNotCount`, written first and seen to fail.

**What failed on the way.** Nothing.

**Cost.** One more round trip for each transaction.
