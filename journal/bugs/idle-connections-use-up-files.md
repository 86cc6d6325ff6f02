# Callers with no secret used up a node's files and threads

This also covers `healthz-hangs`.

**Found by** the independent check in `stress/`, a model.

**How it showed.** 300 silent connections made a pipeline fail with "Too many open files". Eight half-sent requests kept `/healthz` from answering.

**Cause.** Nothing bounded the callers that had not authenticated. The metrics port read requests and served them on the same eight threads.

**Fix.** `Strangers` keeps a bounded number of such callers, and hangs up on the oldest. The metrics port does the same, and reads requests without holding a thread.

**Tests.** `AuthenticationTest.silentCallersPushOutTheOldestOfTheirKindAndNobodyElse` and two cases of `WebServerTest`. With the fix taken out, each failed with `SocketTimeout Read timed out`.

**What failed on the way.** The manual said that a node hangs up after 5 s, and it waits 20. We kept 20 and corrected the manual: 5 s once failed attempts and banned healthy nodes in a wide start (cb089468).

Our first fix kept the JDK's HTTP server, which can only refuse the newest connection when it is full. A tester of the fix, a model, shut `/healthz` with 520 silent ones (`silent-connections-shut-healthz`).
The port now runs on Netty. `WebServerTest.healthIsToldBesideMoreSilentCallersThanThePortHasRoomFor` failed before that.

**Cost.** Each request to the console or the metrics port takes a connection of its own. Not measured.
