# Behind a pooler, a commit could run as a rollback

**Found by** the check against what other systems' users have reported, by a model.

**How it showed.** Behind PgBouncer in transaction mode, an epoch counted as published though the table lacked it. A script with two tables was refused with `prepared statement "S_1" already exists`.

**Cause.** The driver kept `COMMIT` on the server under the name `S_1`, which in another session was another client's `ROLLBACK`. Lookups and change capture also changed their sessions' settings, which the pooler then lent to others. Those included `synchronous_commit = local`.

**Fix.** No connection keeps a statement. A lookup sends its settings with each query, for that transaction alone. Change capture needs a session of its own, so it refuses a pooler before it sets anything. It knows one by a setting that it starts the connection with.

**Test.** `PoolerTest`.

**What failed on the way.** Comparing the session's process id with the one in the handshake was dropped on paper, since proxies that don't pool change that too.
