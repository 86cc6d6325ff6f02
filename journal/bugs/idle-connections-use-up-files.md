# Callers with no secret used up a node's files and threads

This also covers `healthz-hangs`.

**Found by** the independent check in `stress/`, a model.

**How it showed.** 300 silent connections made a pipeline fail with "Too many open files". Eight half-sent requests kept `/healthz` from answering.

**Cause.** Nothing bounded the callers that had not authenticated. The metrics port read requests and served them on the same eight threads.

**Fix.** `Strangers` keeps a bounded number of such callers, and hangs up on the oldest. The metrics port gives each request a thread, bounds only the work behind the token, and limits its connections.

**Tests.** `AuthenticationTest.silentCallersPushOutTheOldestOfTheirKindAndNobodyElse` and both cases of `WebServerTest`. With the fix taken out, each failed with `SocketTimeout Read timed out`.

**What failed on the way.** The manual said that a node hangs up after 5 s, and it waits 20. We kept 20 and corrected the manual: 5 s once failed attempts and banned healthy nodes in a wide start (cb089468).

**What remains.** The JDK's HTTP server can't drop a connection that has sent nothing. If those fill the port's share of files, `/healthz` is refused until they time out, but pipelines are unharmed.

**Cost.** None that we know of. Not measured.
