# Calls to PostgreSQL had no limit, or outlived it on the server

Covers `sink-hangs-on-a-silent-connection.sh`, `sink-hangs-on-a-triggers-notices.sh`, `lookup-uses-up-the-servers-connections.sh`, `sink-leaves-sessions-while-the-standby-is-away.sh`.

**Found by** the independent check of PostgreSQL in 0.5.0, and the last by a tester of this round. Both are models.

**How it showed.** An output hung in a large epoch. A lookup of a locked table, and an output whose standby was away, took ever more sessions.

**Cause.** A socket's timeout bounds only reads. The driver reads nothing during a copy, so notices blocked both sides. A session that waits does not notice its closed socket.

**Fix.** `TimedSockets` closes a socket whose write outlasts the timeout. Rows for a table with triggers before each row go by the temporary table, and notices are off. `Sql.cancelIfLost` cancels the statement of a lost connection.

**Test.** `aConnectionThatFallsSilentDuringAWriteFails` and the two after it in `PostgresSinkTest`, and the last of `PostgresFinderTest`. They were written with the fixes, and fail on the code before them.

**What failed on the way.** Two ideas fell on paper. Aborting the connection from a timer closes the TLS socket, which waits for the blocked write. `client_min_messages` does not hold back `RAISE INFO`. TLS was tried only with no fault, and a user without `TEMPORARY` was not tried.

**Cost.** A timer for each write, and a second pass over rows that meet such a trigger. Neither was timed. A URL with its own `socketFactory` has no limit on writes.
